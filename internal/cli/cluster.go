package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

const (
	clusterVariable = "QUARRY_CLUSTER"
	// tokenVariable has no flag, as a command line is open to all users of a machine.
	tokenVariable = "QUARRY_TOKEN"
	defaultDir    = "quarry-data"
)

// cluster says where the cluster is that the user means, and with which key to go there.
func (a *app) cluster() (client.Cluster, error) {
	path, err := a.clusterFile()
	if err != nil {
		return client.Cluster{}, err
	}
	cluster, err := client.LoadCluster(path)
	if token := os.Getenv(tokenVariable); token != "" {
		cluster.Token, cluster.AdminToken = token, token
	}
	return cluster, err
}

// clusterFile finds the cluster.json that the user means.
func (a *app) clusterFile() (string, error) {
	if path := cmp.Or(a.clusterPath, os.Getenv(clusterVariable)); path != "" {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return fileIn(path), nil
		}
		return path, nil
	}
	for _, path := range []string{filepath.Join(defaultDir, launch.ClusterFile), lastCluster()} {
		if _, err := os.Stat(path); err == nil {
			return path, nil
		}
	}
	return "", errors.New(`found no cluster: start one with "quarry up", or name its cluster.json with --cluster`)
}

// fileIn returns a folder's cluster.json, or its clients.json if it has only that.
func fileIn(dir string) string {
	operators, clients := filepath.Join(dir, launch.ClusterFile), filepath.Join(dir, launch.ClientsFile)
	if _, err := os.Stat(operators); errors.Is(err, os.ErrNotExist) {
		if _, err := os.Stat(clients); err == nil {
			return clients
		}
	}
	return operators
}

// pointer is the file in which "quarry up" leaves the path of its cluster.json.
type pointer struct {
	Cluster string `json:"cluster"`
}

func pointerPath() (string, error) {
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "quarry", "last-up.json"), err
}

// makeDefault has other verbs find that cluster.json, or says why they will not.
func (a *app) makeDefault(clusterPath string) error {
	if err := rememberCluster(clusterPath); err != nil {
		return err
	}
	first, err := a.clusterFile()
	if err == nil && !sameFile(first, clusterPath) {
		return fmt.Errorf("here they take %s", first)
	}
	return err
}

func rememberCluster(clusterPath string) error {
	path, err := pointerPath()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return config.WriteJSON(path, pointer{clusterPath})
}

// lastCluster returns the path that rememberCluster left, or "".
func lastCluster() string {
	path, err := pointerPath()
	if err != nil {
		return ""
	}
	var last pointer
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &last) != nil {
		return ""
	}
	return last.Cluster
}

// withClient runs work against the user's cluster.
func (a *app) withClient(work func(*client.Client) error) error {
	return a.withClientOf(a.clientOptions(), work)
}

func (a *app) withClientOf(options client.Options, work func(*client.Client) error) error {
	c, err := a.newClient(options)
	if err != nil {
		return err
	}
	defer c.Close()
	return work(c)
}

func (a *app) newClient(options client.Options) (*client.Client, error) {
	cluster, err := a.cluster()
	if err != nil {
		return nil, err
	}
	return client.New(cluster, options)
}

// connected returns the RunE of a command that needs the cluster from its first step.
func (a *app) connected(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		return a.withClient(func(c *client.Client) error { return run(cmd, c, args) })
	}
}

func (a *app) clientOptions() client.Options {
	return client.Options{RetryFor: cmp.Or(a.retryFor, -1)} // The client takes zero to mean its default, and a user means no retries.
}
