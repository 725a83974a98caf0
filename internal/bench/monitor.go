package bench

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/client"
)

// Sample is the cluster's state at one moment of a run.
type Sample struct {
	Second          float64            `json:"second"`
	BacklogFiles    int64              `json:"backlog_files"`
	OverdueSeconds  float64            `json:"overdue_seconds"`
	MemoryBytes     int64              `json:"memory_bytes"`
	StoredBytes     int64              `json:"stored_bytes"`
	CPUSeconds      float64            `json:"cpu_seconds"` // of all nodes, since the run began
	CPUByRole       map[string]float64 `json:"cpu_seconds_by_role"`
	Swaps           int64              `json:"swaps"`
	EndangeredSlabs int64              `json:"endangered_slabs,omitempty"`
}

// usage is what the cluster did while a monitor watched.
type usage struct {
	samples     []Sample
	cpuByRole   map[string]float64 // seconds
	cpuByNode   map[string]float64 // each node's last reading
	first, last client.Status
	driverCPU   time.Duration
	// stolenCores is the mean number that a virtual machine's host has withheld.
	stolenCores float64
	diskBytes   int64
}

func newUsage() *usage {
	return &usage{cpuByRole: map[string]float64{}, cpuByNode: map[string]float64{}}
}

// samplePause keeps a driver from asking for more than a hundred nodes' reports a second.
func (u *usage) samplePause() time.Duration {
	return max(time.Second, time.Duration(len(u.last.Nodes))*10*time.Millisecond)
}

// monitor samples the cluster's status, until the function that it
// returns is called. That may be called again, for the same result.
func (s *session) monitor(ctx context.Context) (stop func() *usage) {
	used := newUsage()
	start, driverBefore, stolenBefore := time.Now(), processCPU(), stolenCPU()
	diskBefore, _ := s.diskTraffic()
	sample := func() {
		if now, err := s.status(); err == nil { // a fault leaves a gap
			used.add(time.Since(start), now)
		}
	}
	sample()
	stopSampling := inBackground(ctx, func(ctx context.Context) {
		for sleep(ctx, used.samplePause()) == nil {
			sample()
		}
		sample()
		used.driverCPU = processCPU() - driverBefore
		diskAfter, _ := s.diskTraffic()
		used.diskBytes = diskAfter - diskBefore
		used.stolenCores = float64(stolenCPU()-stolenBefore) / float64(time.Since(start))
	})
	return func() *usage {
		stopSampling()
		return used
	}
}

func (u *usage) add(elapsed time.Duration, now client.Status) {
	if len(u.samples) == 0 {
		u.first = now
	}
	u.last = now
	sample := Sample{
		Second: elapsed.Seconds(), StoredBytes: now.StoredBytes, EndangeredSlabs: now.EndangeredSlabs,
		BacklogFiles: now.Repack.BacklogFiles, OverdueSeconds: now.Repack.OverdueSeconds,
	}
	for _, node := range now.Nodes {
		sample.MemoryBytes += node.MemoryBytes
		if node.CPUSeconds == 0 { // it is down
			continue
		}
		if before, known := u.cpuByNode[node.Name]; node.CPUSeconds < before { // it was restarted
			u.cpuByRole[node.Role] += node.CPUSeconds
		} else if known {
			u.cpuByRole[node.Role] += node.CPUSeconds - before
		}
		u.cpuByNode[node.Name] = node.CPUSeconds
	}
	sample.CPUSeconds, sample.CPUByRole, sample.Swaps = u.cpuSeconds(), maps.Clone(u.cpuByRole), now.Repack.Committed
	u.samples = append(u.samples, sample)
}

func (u *usage) cpuSeconds() (sum float64) {
	for _, seconds := range u.cpuByRole {
		sum += seconds
	}
	return sum
}

// swaps returns how many repacks were committed and refused.
func (u *usage) swaps() (committed, refused int64) {
	return u.last.Repack.Committed - u.first.Repack.Committed, u.last.Repack.Refused - u.first.Repack.Refused
}

func (u *usage) repackedBytes() int64 {
	return u.last.Repack.BytesWritten - u.first.Repack.BytesWritten
}

// publish adds what it cost to do count units of work.
func (u *usage) publish(r *Report, unit string, count int64) {
	r.Samples = u.samples
	var memory, stored int64
	for _, sample := range u.samples {
		memory, stored = max(memory, sample.MemoryBytes), max(stored, sample.StoredBytes)
	}
	r.figure("peak_memory_mb", megabytes(memory))
	r.figure("peak_stored_mb", megabytes(stored))
	if u.diskBytes > 0 {
		r.figure("disk_writes_per_"+unit+"_kb", float64(u.diskBytes)/1e3/float64(count))
	}
	r.figure("stolen_cores", u.stolenCores)
	if u.stolenCores >= 0.5 {
		r.note("the host withheld %.1f cores from the driver's machine, on average, which counts against the cluster", u.stolenCores)
	}
	committed, refused := u.swaps()
	r.figure("swaps_committed", float64(committed))
	r.figure("swaps_refused", float64(refused))
	r.figure("driver_cpu_per_"+unit+"_us", microseconds(u.driverCPU)/float64(count))
	for _, role := range slices.Sorted(maps.Keys(u.cpuByRole)) {
		r.figure(role+"_cpu_per_"+unit+"_us", u.cpuByRole[role]*1e6/float64(count))
	}
	r.figure("server_cpu_per_"+unit+"_us", u.cpuSeconds()*1e6/float64(count))
}

// amplification returns the bytes repacked per byte written.
func (u *usage) amplification() float64 {
	return float64(u.repackedBytes()) / float64(u.last.WrittenBytes-u.first.WrittenBytes)
}
