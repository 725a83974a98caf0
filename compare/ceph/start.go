// Package ceph runs Ceph with three copies on BlueStore, and reaches it by librados.
// A file is a RADOS object.
package ceph

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/compare/load"
	"fernhill.example/quarry/compare/servers"
)

const (
	// These three agree with ceph.conf.
	clusterID        = "5f1c3a52-7d0e-4b6a-9c41-0a2b3c4d5e6f"
	monitorCount     = 3
	firstMonitorPort = 17500

	// osdCount is the number of Quarry's stores.
	osdCount        = 4
	diskMiB         = 3072
	pool            = "files"
	placementGroups = 128
)

//go:embed ceph.conf
var configuration string

// A builder brings up a cluster.
type builder struct {
	group *servers.Group
	// conf is the path of the cluster's ceph.conf.
	conf string
}

// Start runs three monitors, a manager and four OSDs, and creates a pool.
func Start(ctx context.Context, group *servers.Group) (load.Client, error) {
	b := builder{group, group.Path("ceph.conf")}
	if err := os.WriteFile(b.conf, []byte(strings.ReplaceAll(configuration, "FOLDER", group.Path(""))), 0o600); err != nil {
		return nil, err
	}
	for _, stage := range []func(context.Context) error{b.startMonitors, b.startOSDs, b.createPool} {
		if err := stage(ctx); err != nil {
			return nil, err
		}
	}
	return connect(b.conf)
}

func (b builder) startMonitors(ctx context.Context) error {
	monitorMap := b.group.Path("monmap")
	arguments := []string{"--create", "--fsid", clusterID, monitorMap}
	for i := range monitorCount {
		arguments = append(arguments, "--addv", monitorName(i), fmt.Sprintf("[v2:127.0.0.1:%d]", firstMonitorPort+i))
	}
	if _, err := run(ctx, "monmaptool", arguments...); err != nil {
		return err
	}
	for i := range monitorCount {
		if _, err := run(ctx, "ceph-mon", "-c", b.conf, "-i", monitorName(i), "--mkfs", "--monmap", monitorMap); err != nil {
			return err
		}
		if err := b.startDaemon("mon", monitorName(i)); err != nil {
			return err
		}
	}
	return b.startDaemon("mgr", "x")
}

func monitorName(number int) string { return string(rune('a' + number)) }

func (b builder) startOSDs(ctx context.Context) error {
	var formatting errgroup.Group
	for i := range osdCount {
		formatting.Go(func() error { return b.formatOSD(ctx, fmt.Sprint(i)) })
	}
	if err := formatting.Wait(); err != nil {
		return err
	}
	for i := range osdCount {
		if err := b.startDaemon("osd", fmt.Sprint(i)); err != nil {
			return err
		}
	}
	return servers.Await(ctx, func(ctx context.Context) error {
		var osds struct {
			Up int `json:"num_up_osds"`
		}
		if err := b.query(ctx, &osds, "osd", "stat"); err != nil || osds.Up == osdCount {
			return err
		}
		return fmt.Errorf("only %d OSDs are up", osds.Up)
	})
}

// formatOSD gives an OSD a file for a disk. The file is written out first, so that no
// fsync has to allocate blocks in the file system below.
func (b builder) formatOSD(ctx context.Context, id string) error {
	dir, uuid := b.group.Path("osd."+id), clusterID[:len(clusterID)-len(id)]+id
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	for _, argv := range [][]string{
		{"dd", "if=/dev/zero", "of=" + dir + "/block", "bs=4M", fmt.Sprint("count=", diskMiB/4), "oflag=direct", "conv=fsync"},
		{"ceph", "-c", b.conf, "osd", "create", uuid, id},
		{"ceph-osd", "-c", b.conf, "-i", id, "--mkfs", "--osd-uuid", uuid},
	} {
		if _, err := run(ctx, argv[0], argv[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func (b builder) createPool(ctx context.Context) error {
	if _, err := run(ctx, "ceph", "-c", b.conf, "osd", "pool", "create", pool, fmt.Sprint(placementGroups)); err != nil {
		return err
	}
	return servers.Await(ctx, func(ctx context.Context) error {
		var groups struct {
			Summary struct {
				States []struct {
					Name  string `json:"name"`
					Count int    `json:"num"`
				} `json:"num_pg_by_state"`
			} `json:"pg_summary"`
		}
		err := b.query(ctx, &groups, "pg", "stat")
		states := groups.Summary.States
		if err != nil || len(states) == 1 && states[0].Name == "active+clean" && states[0].Count >= placementGroups {
			return err
		}
		return fmt.Errorf("the placement groups are %v", states)
	})
}

func (b builder) startDaemon(kind, id string) error {
	return b.group.Start(kind+"."+id, "ceph-"+kind, "-c", b.conf, "-i", id, "--foreground")
}

func (b builder) query(ctx context.Context, answer any, command ...string) error {
	output, err := run(ctx, "ceph", append([]string{"-c", b.conf, "--format", "json"}, command...)...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, answer)
}

// run runs a program to its end, and returns its output.
func run(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, program, arguments...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w: %s", program, err, exit.Stderr)
	}
	return output, err
}
