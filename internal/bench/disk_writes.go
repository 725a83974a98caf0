package bench

import (
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// diskTraffic returns how many bytes have ever been written to, and discarded on, the disk of a cluster that "quarry up" runs on this machine, or zero if that is unknown.
// It counts the file system's journal too. A process's own count will not do: the kernel charges it a whole folio, of up to 2 MiB, for a few bytes.
func (s *session) diskTraffic() (written, discarded int64) {
	const sectorBytes = 512
	var folder unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(s.localDir(), &folder) != nil {
		return 0, 0
	}
	disks, _ := devices.ProcDiskstats()
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == folder.Dev {
			return int64(disk.WriteSectors) * sectorBytes, int64(disk.DiscardSectors) * sectorBytes
		}
	}
	return 0, 0
}
