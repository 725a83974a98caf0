package simulation

import (
	"cmp"
	"flag"
	"io"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

var (
	firstSeed    = flag.Uint64("seed", 0, "the first seed to run; alone, the only one")
	seedCount    = flag.Int("seeds", 0, "how many seeds to run")
	showLog      = flag.Bool("log", false, "print what happens in the one seed")
	mostFailures = flag.Int("failures", 10, "stop after this many seeds have failed")
	stopAt       = flag.String("until", "", "stop at the first failure that matches this expression")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800)       // A world is small, and makes much garbage.
	task.PreferHugePages(4 << 30) // Page faults would take a fifth of the time.
	os.Exit(m.Run())
}

// cores bounds the worlds that all tests have at once, and so their memory.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// sideBySide runs worlds beside each other and beside those of other tests, as most have too few to fill a machine.
func sideBySide(t *testing.T, count int, run func(i int)) {
	if !*showLog {
		t.Parallel()
	}
	task.Each(task.System(), count, cap(cores), func(i int) {
		cores <- struct{}{}
		defer func() { <-cores }()
		run(i)
	})
}

// seedsToRun is what the flags say, or else as many as a test run can afford.
func seedsToRun() int {
	build, _ := debug.ReadBuildInfo()
	switch {
	case *seedCount > 0:
		return *seedCount
	case *firstSeed > 0:
		return 1
	case slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}):
		return 8
	case testing.Short():
		return 20
	default:
		return 200
	}
}

func TestSeeds(t *testing.T) {
	if ran, exercised := runSeeds(t, seedsToRun(), Run); ran >= 200 {
		requireExercised(t, exercised)
	}
}

func TestReshaping(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 {
		count = (count + 2) / 3
	}
	ran, exercised := runSeeds(t, count, RunReshaping)
	wanted := []string{"check: a removed node came back", "check: a drain was refused"}
	for _, kind := range operatorTasks() {
		wanted = append(wanted, "chore: "+kind.name)
	}
	for _, what := range wanted {
		if ran >= 60 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestWrongMetadata(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 {
		count = (count + 2) / 3
	}
	ran, exercised := runSeeds(t, count, RunMisrestoring)
	wanted := []string{"check: the status names outdated metadata"}
	for _, kind := range mistakes() {
		wanted = append(wanted, "mistake: "+kind.name)
	}
	for _, what := range wanted {
		if ran >= 60 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestLastMoment(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 {
		count = (count + 9) / 10
	}
	ran, exercised := runSeeds(t, count, RunLastMoment)
	for _, what := range []string{wentOnFromTails, stoppedInstead} {
		if t.Logf("%s: %d", what, exercised[what]); ran >= 20 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestCells(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 && *firstSeed == 0 {
		count = min(count/6, 12) // Each takes as long as five of the others.
	}
	ran, exercised := runSeeds(t, count, RunCells)
	for _, what := range []string{cellsChanged, cellWentBack, disjointPanels, stoppedAfterASplit} {
		if ran >= 12 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestUpgrading(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 {
		count = (count + 4) / 5
	}
	ran, exercised := runSeeds(t, count, RunUpgrading)
	for _, what := range []string{"upgrade: a node put back", "upgrade: refused", "upgrade: adopted by all shards", "check: an old program refused", "check: records before the finish", "trash: allowed under faults"} {
		if ran >= 40 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestPriming(t *testing.T) {
	ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+9)/10), RunPriming)
	for _, what := range []string{primedRecord} {
		if ran >= 20 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestStandbys(t *testing.T) {
	ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+9)/10), RunStandbys)
	for _, what := range []string{hedgeWon, hedgeInVain} {
		if ran >= 20 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestTrash(t *testing.T) {
	ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+9)/10), RunTrashing)
	for _, what := range []string{"VERB_DELETE", "VERB_PUT", "VERB_TRUNCATE", "VERB_RENAME", "restored", "a mortal file"} {
		if ran >= 20 && exercised["trash: "+what] == 0 {
			t.Errorf("never exercised: trash: %s", what)
		}
	}
}

func TestRetention(t *testing.T) {
	ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+9)/10), RunRetaining)
	wanted := []string{"held against a read", "held against an append", "a shard may have missed it", "ran out"}
	for _, verb := range forbiddenVerbs {
		wanted = append(wanted, "held against "+verb.String())
	}
	for _, what := range wanted {
		if ran >= 20 && exercised["retention: "+what] == 0 {
			t.Errorf("never exercised: retention: %s", what)
		}
	}
}

func TestGivenUpHistory(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 {
		count = (count + 9) / 10
	}
	runSeeds(t, count, RunRecovered)
}

func TestHardDisks(t *testing.T) {
	runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+9)/10), RunOnHardDisks)
}

func TestOnTheGrid(t *testing.T) {
	if ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+9)/10), RunOnTheGrid); ran >= 20 && exercised[readCarried] == 0 {
		t.Errorf("never exercised: %s", readCarried)
	}
}

func TestZones(t *testing.T) {
	ran, exercised := runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+14)/15), RunInZones)
	for _, what := range []string{servedWithoutZone, zonesGivenLate, zoneStruck} {
		if ran >= 2 && exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestForgetfulMachine(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 {
		count = (count + 9) / 10
	}
	runSeeds(t, count, RunForgetfulMachine)
}

func TestWrongFolders(t *testing.T) {
	runSeeds(t, cmp.Or(*seedCount, (seedsToRun()+9)/10), RunWrongFolders)
}

func TestOutages(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 && *firstSeed == 0 {
		count = max(count/16, 1) // Each takes seconds.
	}
	ran, exercised := runSeeds(t, count, RunOutages)
	for _, kind := range outages() {
		if ran >= len(outages()) && exercised["outage: "+kind.name] == 0 {
			t.Errorf("never exercised: %s", kind.name)
		}
	}
}

func runSeeds(t *testing.T, count int, run func(uint64, io.Writer) Result) (ran int, exercised map[string]int) {
	var log io.Writer
	if *showLog && count == 1 {
		log = os.Stdout
	}
	var mu sync.Mutex
	var failed int
	var found bool
	var simulated time.Duration
	exercised = map[string]int{}
	sideBySide(t, count, func(i int) {
		mu.Lock()
		defer mu.Unlock()
		if failed >= *mostFailures || found {
			return
		}
		mu.Unlock()
		seed := max(*firstSeed, 1) + uint64(i)
		result := run(seed, log)
		mu.Lock()
		ran, simulated = ran+1, simulated+result.Simulated
		for what, times := range result.Exercised {
			exercised[what] += times
		}
		if result.Err != nil {
			failed++
			found = found || *stopAt != "" && regexp.MustCompile(*stopAt).MatchString(result.Err.Error())
			t.Errorf("seed %d: %v\nreplay: go test ./test/simulation -run '%s$' -seed %d -log", seed, result.Err, t.Name(), seed)
		}
	})
	if ran == 0 {
		t.Error("no seed has run")
	}
	t.Logf("%d seeds, %d failed, %.1f simulated hours", ran, failed, simulated.Hours())
	for _, what := range slices.Sorted(maps.Keys(exercised)) {
		t.Logf("%10d  %s", exercised[what], what)
	}
	return ran, exercised
}

// requireExercised fails a simulation that has stopped reaching something.
func requireExercised(t *testing.T, exercised map[string]int) {
	wanted := []string{
		"request: VERB_APPEND", "request: VERB_OVERWRITE", "request: VERB_RENAME", "request: VERB_LINK", "request: followed append",
		"request: change done after a repeat", "request: long, slow read", "request: repack refused", "repack: swap",
		"check: lifetime of a mortal chunk", "check: repeat of a success", "check: repeat of a refusal", "check: move of a growing log", "check: prompt answer", "check: replicas compared",
		stampTaken, stampRefused, gapBridged,
		"check: contested repack", "check: gap punched out", "check: append in a batch", "check: restart with hot files",
		"check: settled in 4+2", "check: settled in 6+3", "check: gap in a stripe", "check: mended stripe",
		"repack: compressed chunk, since cut", "check: cold under a rule",
		"check: completed upload", "check: upload that a repack had joined", "check: write beat a bucket's deletion", "check: bucket's deletion beat a write",
		"check: repeat of a call on a bucket", "request: change of rules", "check: rules that a shard may have missed",
		"steps: a change left an edit pending", "steps: a change met a pending edit", "steps: a read met a pending edit",
		"steps: no budget was left for a change", "steps: no budget was left for other work",
	}
	for _, kind := range faults() {
		wanted = append(wanted, "fault: "+kind.name)
	}
	for _, what := range wanted {
		if exercised[what] == 0 {
			t.Errorf("never exercised: %s", what)
		}
	}
}

func TestASeedGivesTheSameTraceTwice(t *testing.T) {
	sideBySide(t, max(seedsToRun()/10, 1), func(i int) {
		seed := max(*firstSeed, 1) + uint64(i)
		// The second run logs, as a replay would.
		if first, second := Run(seed, nil), Run(seed, io.Discard); first.Trace != second.Trace {
			t.Errorf("seed %d gave the traces %x and %x", seed, first.Trace, second.Trace)
		}
		if i%4 == 0 && RunReshaping(seed, nil).Trace != RunReshaping(seed, io.Discard).Trace {
			t.Errorf("seed %d gave two traces while reshaping", seed)
		}
	})
}
