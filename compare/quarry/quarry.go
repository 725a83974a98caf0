// Package quarry runs Quarry with the defaults of "quarry up".
package quarry

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"strconv"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/compare/load"
	"fernhill.example/quarry/compare/servers"
	"fernhill.example/quarry/internal/bench/wire"
)

// connections bounds the appends under way, since each is an HTTP request of its own.
const connections = 8192

type cluster struct {
	// The Go client writes in order and reads. Plain appends go by the leaner client of
	// "quarry bench", because with net/http the driver would limit the highest rate.
	client *client.Client
	plain  *wire.Client
	token  string
	// turns holds a value for each plain append under way.
	turns     chan struct{}
	connected int
	// appending ends when the cluster is closed.
	appending context.Context
	cancel    context.CancelFunc
}

// Start runs three meta nodes, four stores, a gateway and a repacker.
func Start(ctx context.Context, group *servers.Group) (load.Client, error) {
	// XDG_CONFIG_HOME keeps "quarry up" from making this the user's default cluster.
	err := group.Start("up", "env", "XDG_CONFIG_HOME="+group.Path("config"),
		"quarry", "up", "--dir", group.Path("data"), "--listen", "127.0.0.1:17400")
	if err != nil {
		return nil, err
	}
	if err := group.AwaitOutput(ctx, "^ready"); err != nil {
		return nil, err
	}
	description, err := client.LoadCluster(group.Path("data/cluster.json"))
	if err != nil {
		return nil, err
	}
	var pids []int
	for _, node := range description.Nodes {
		pids = append(pids, node.PID)
	}
	group.MeterInstead(pids)
	return connect(ctx, description)
}

func connect(ctx context.Context, description client.Cluster) (_ load.Client, err error) {
	c := &cluster{token: description.Token, turns: make(chan struct{}, connections)}
	if c.client, err = client.New(description, client.Options{}); err != nil {
		return nil, err
	}
	c.appending, c.cancel = context.WithCancel(ctx)
	if c.plain, err = wire.NewClient(c.appending, description.Gateways, nil); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) Connect(inFlight int) {
	if missing := min(inFlight, connections) - c.connected; missing > 0 {
		c.plain.Prepare(missing)
		c.connected += missing
	}
}

func (c *cluster) file(number int) client.File {
	return c.client.File(client.DefaultBucket, strconv.Itoa(number))
}

func (c *cluster) Append(file int, data []byte, done func(error)) {
	go func() {
		c.turns <- struct{}{}
		_, err := c.plain.Do(&wire.Request{
			Method: http.MethodPost, Path: "/v1/files/" + client.DefaultBucket + "/" + strconv.Itoa(file), Query: "?append",
			Token: c.token, IdempotencyKey: rand.Text(), Body: data,
		}, nil)
		<-c.turns
		done(err)
	}()
}

func (c *cluster) InOrder(file, inFlight int) load.AppendFunc {
	producer := c.file(file).Producer(c.appending, inFlight)
	return func(data []byte, done func(error)) {
		sent, err := producer.Send(data)
		if err != nil {
			done(err)
			return
		}
		go func() {
			_, err := sent.Wait()
			done(err)
		}()
	}
}

func (c *cluster) Read(ctx context.Context, file int) ([]byte, error) {
	reader, err := c.file(file).Open(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func (c *cluster) Close() {
	c.cancel()
	c.client.Close()
}
