package simulation

import (
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	familyNames = 3
	// Clients and faults act in the same short bursts, so that they collide:
	// a request takes milliseconds, and a lease most of a minute.
	burstPause  = time.Second
	burstLength = 15 * time.Millisecond
	// lullBursts are left out after each one in a lull.
	lullBursts = 20
)

// load is a run's clients.
type load struct {
	*cluster
	end      time.Duration
	families int
	over     bool
	// ruled is set once the root group has a rule.
	ruled          bool
	hasRuledFamily bool
	// leftovers are the names outside the families that may be in use.
	leftovers []string
	dated     datedFile
	// lastWords check and delete what some clients have left.
	lastWords []func() error
}

func newLoad(c *cluster, end time.Duration) *load {
	return &load{cluster: c, end: end, families: oneOf(c.world, 1, 2, 3)}
}

func (c *cluster) sleepIntoBurst() {
	for range lullBursts {
		if c.lull {
			c.sleep(burstPause)
		}
	}
	c.sleep(burstPause - c.world.Elapsed()%burstPause + c.world.Between(0, burstLength))
}

func (l *load) run() {
	jobs := []func(){l.tailLog, l.contestRepacks, l.moveBetweenTiers, l.setRules, l.uploadInParts, l.contestBuckets, l.repeatBucketCalls, l.workUnderRules, l.readByTime, l.moveGrowingLogs}
	if l.long { // Those repeat their keys for ever.
		jobs = []func(){l.rewriteWithoutKeys}
	}
	for family := range l.families {
		profile := drawProfile(l.world)
		for range oneOf(l.world, 2, 3, 4) {
			jobs = append(jobs, func() { l.work(family, profile) })
		}
	}
	if family := l.families; l.limits.Budget != 0 {
		l.families++
		jobs = append(jobs, func() { l.workOnLongFiles(family) })
	}
	if l.trashing {
		jobs = append(jobs, l.useTrash)
	}
	if l.retaining {
		jobs = append(jobs, l.retainFiles)
	}
	if l.priming {
		jobs = append(jobs, l.keepPriming)
	}
	if l.suspending {
		jobs = append(jobs, l.checkStamps)
	}
	if l.hasty {
		jobs = append(jobs, l.keepHasty)
	}
	task.All(l.director, jobs...)
	l.over = true
}

func (l *load) finished() error {
	if !l.over {
		return errors.New("some request has still not been answered")
	}
	return nil
}

// work is one client.
func (l *load) work(family int, profile profile) {
	var decided []*operation
	for l.sleepIntoBurst(); l.world.Elapsed() < l.end; l.sleepIntoBurst() {
		for l.world.Chance(profile.activity) {
			o := profile.draw(l.world, family)
			switch {
			case o.kind == kindRead && l.world.Chance(0.3):
				o.dawdled = l.world.Between(0, oneOf(l.world, 10*time.Second, time.Minute))
				l.director.Go(func() { l.perform(o) })
			case l.world.Chance(0.05):
				l.appendBatch(family, profile)
			case len(decided) > 0 && l.world.Chance(0.05):
				l.repeat(oneOf(l.world, decided...))
			default:
				if l.perform(o); o.request.IdempotencyKey != "" && o.err == nil || l.record.binds(o) {
					decided = append(decided, o)
				}
			}
		}
	}
}

// readAndDeleteAll has the last word on every name, in a settled cluster.
func (l *load) readAndDeleteAll() error {
	for _, step := range []kind{kindRead, kindLayout, kindChange} {
		for i := range (ruledFamily + 1) * familyNames {
			if family := i / familyNames; family >= l.families && (family != ruledFamily || !l.hasRuledFamily) {
				continue
			}
			o := newOperation(step, i/familyNames, i%familyNames)
			o.request.Verb = catalog.Verb_VERB_DELETE
			if l.perform(o); !o.conclusive() {
				return fmt.Errorf("the cluster has settled, yet: %v", o)
			}
			if err := checkSettledLayout(o); err != nil {
				return err
			}
		}
	}
	return l.deleteLeftovers()
}

func (l *load) deleteLeftovers() (err error) {
	for _, lastWord := range l.lastWords {
		err = errors.Join(err, lastWord())
	}
	for _, name := range l.leftovers {
		layout := &operation{kind: kindLayout, request: files.Request{Name: name}}
		layout.answer = l.retry(layout)
		err = errors.Join(err, checkSettledLayout(layout))
		l.retry(&operation{kind: kindChange, request: files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name}})
	}
	return err
}
