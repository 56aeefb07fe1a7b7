package machine

import (
	"os"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sectorBytes = 512

// readKernel returns the counters since the machine's start. A kernel may lack any but those of the processors.
func readKernel(fs procfs.FS) (k Kernel, cores int, err error) {
	stat, err := fs.Stat()
	if err != nil {
		return nil, 0, err
	}
	cpu := stat.CPUTotal
	k = Kernel{
		user: cpu.User + cpu.Nice, system: cpu.System, interrupts: cpu.IRQ + cpu.SoftIRQ, stolen: cpu.Steal, idleOnDisk: cpu.Iowait, idle: cpu.Idle,
		switches: float64(stat.ContextSwitches), forks: float64(stat.ProcessCreated),
	}
	if pressure, err := fs.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		k[cpuPressure] = float64(pressure.Some.Total) / 1e6
	}
	k.readNetwork(fs)
	k.readDisks()
	return k, len(stat.CPU), nil
}

func (k Kernel) readNetwork(fs procfs.FS) {
	interfaces, _ := fs.NetDev()
	for name, line := range interfaces {
		k[bytesSent+name], k[packetsSent+name] = float64(line.TxBytes), float64(line.TxPackets)
	}
	if self, err := fs.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.OutSegs != nil && snmp.RetransSegs != nil {
			k[segments], k[resent] = *snmp.OutSegs, *snmp.RetransSegs
		}
	}
}

func (k Kernel) readDisks() {
	fs, err := blockdevice.NewDefaultFS()
	if err != nil {
		return
	}
	disks, _ := fs.ProcDiskstats()
	for _, d := range disks {
		// Partitions and layered devices have no such link, and would count the same work again.
		if _, err := os.Stat("/sys/block/" + d.DeviceName + "/device"); err != nil {
			continue
		}
		k[diskRead] += float64(d.ReadSectors * sectorBytes)
		k[diskWritten] += float64(d.WriteSectors * sectorBytes)
		k[diskBusy] += float64(d.IOsTotalTicks) / 1000
		k[flushes] += float64(d.FlushRequestsCompleted)
		k[flushTime] += float64(d.TimeSpentFlushing) / 1000
	}
}

func (k Kernel) since(before Kernel) Kernel {
	growth := Kernel{}
	for name, value := range k {
		if value > before[name] {
			growth[name] = value - before[name]
		}
	}
	return growth
}
