package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"os"
	"time"

	"fernhill.example/quarry/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Load("quarry-data/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	file := c.File(client.DefaultBucket, "logs/app")

	week := client.WithExpiry(client.AfterModification(7 * 24 * time.Hour))
	if _, err := file.Append(ctx, []byte("started\n"), week); err != nil {
		log.Fatal(err)
	}

	reader, err := file.Open(ctx)
	if err != nil {
		log.Fatal(err)
	}
	defer reader.Close()
	if _, err := io.Copy(os.Stdout, reader); err != nil {
		log.Print(err)
	}
}

// Each record is durable by the time that the logger returns.
func ExampleFile_Appender() {
	c, err := client.Load("quarry-data/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	audit := c.File(client.DefaultBucket, "logs/audit").Appender(context.Background())
	slog.New(slog.NewJSONHandler(audit, nil)).Info("signed in", "user", "ada")
}

// The records land in order, and the loop does not wait for each.
func ExampleFile_Producer() {
	c, err := client.Load("quarry-data/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	producer := c.File(client.DefaultBucket, "logs/events").Producer(context.Background(), 1024)
	for i := range 100_000 {
		if _, err := producer.Send(fmt.Appendln(nil, "event", i)); err != nil {
			break // Flush has the cause.
		}
	}
	if err := producer.Flush(); err != nil {
		log.Fatal(err)
	}
}

func ExampleFile_Follow() {
	c, err := client.Load("quarry-data/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	follower, err := c.File(client.DefaultBucket, "logs/app").Follow(context.Background(), 0)
	if err != nil {
		log.Fatal(err)
	}
	defer follower.Close()
	if _, err := io.Copy(os.Stdout, follower); errors.Is(err, client.ErrNotFound) {
		log.Print("the log was deleted, or has expired")
	}
}

func ExampleClient_FS() {
	c, err := client.Load("quarry-data/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	http.Handle("/", http.FileServerFS(c.FS(context.Background(), "website")))
}
