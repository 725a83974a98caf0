// Package jetstream runs NATS JetStream with three replicas and an fsync for every write.
// A file is a subject, and the files are dealt over as many streams as Quarry has shards.
package jetstream

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"fernhill.example/quarry/compare/load"
	"fernhill.example/quarry/compare/servers"
)

const (
	streamCount = 16
	// These three agree with server.conf.
	serverCount    = 3
	accountCount   = 4
	firstRoutePort = 17460

	firstClientPort = 17450
	// duplicateWindow is as long as Quarry remembers an idempotency key.
	duplicateWindow = 10 * time.Minute
	attemptTimeout  = 2 * time.Second
)

//go:embed server.conf
var configuration []byte

func serverName(server int) string { return fmt.Sprint("nats-", server) }

func address(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// Start runs three servers, and creates the streams with their leaders spread evenly.
func Start(ctx context.Context, group *servers.Group) (load.Client, error) {
	if err := startServers(ctx, group); err != nil {
		return nil, err
	}
	c := new(cluster)
	for number := range streamCount {
		s, err := openStream(ctx, number)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.streams = append(c.streams, s)
	}
	return c, nil
}

func startServers(ctx context.Context, group *servers.Group) error {
	path := group.Path("server.conf")
	if err := os.WriteFile(path, configuration, 0o600); err != nil {
		return err
	}
	for i := range serverCount {
		// The server parses a variable's value as it does its file, hence the quotes.
		err := group.Start(serverName(i), "env", "GOGC=400", "GOMAXPROCS=8",
			fmt.Sprintf("NAME=%q", serverName(i)),
			fmt.Sprintf("STORE=%q", group.Path(serverName(i))),
			fmt.Sprintf("LISTEN=%q", address(firstClientPort+i)),
			fmt.Sprintf("ROUTE=%q", address(firstRoutePort+i)),
			"nats-server", "-c", path)
		if err != nil {
			return err
		}
	}
	return group.AwaitOutput(ctx, "JetStream cluster leader|new metadata leader")
}

// openStream creates a stream, and connects straight to its leader, which saves each append a hop.
func openStream(ctx context.Context, number int) (s stream, err error) {
	leader := number % serverCount
	connection, err := nats.Connect(address(firstClientPort+leader),
		nats.UserInfo(fmt.Sprint("u", number%accountCount), "x"),
		nats.RetryOnFailedConnect(true), nats.ReconnectWait(100*time.Millisecond))
	if err != nil {
		return s, err
	}
	s.name = fmt.Sprint("s", number)
	s.api, err = jetstream.New(connection,
		jetstream.WithPublishAsyncMaxPending(1<<20), jetstream.WithPublishAsyncTimeout(load.Timeout))
	if err == nil {
		err = servers.Await(ctx, func(ctx context.Context) error { return s.createOn(ctx, serverName(leader)) })
	}
	if err != nil {
		connection.Close()
	}
	return s, err
}

// createOn succeeds once the stream exists and has the given leader.
func (s stream) createOn(ctx context.Context, leader string) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	created, err := s.api.CreateStream(ctx, jetstream.StreamConfig{
		Name: s.name, Subjects: []string{s.name + ".*"},
		Replicas: serverCount, Storage: jetstream.FileStorage, Duplicates: duplicateWindow,
	})
	if err != nil || created.CachedInfo().Cluster.Leader == leader {
		return err
	}
	request := fmt.Appendf(nil, `{"placement": {"preferred": %q}}`, leader)
	if _, err := s.api.Conn().RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+s.name, request); err != nil {
		return err
	}
	return fmt.Errorf("stream %s is not led by %s", s.name, leader)
}
