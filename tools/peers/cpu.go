package main

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// tick is the unit of /proc on every Linux.
const tick = 10 * time.Millisecond

// cpuOf adds up the user and system time of these processes and their children, also ended ones.
func cpuOf(byRole map[string][]int) map[string]time.Duration {
	totals := map[string]time.Duration{}
	all, _ := procfs.AllProcs()
	for _, process := range all {
		stat, err := process.Stat()
		for role, pids := range byRole {
			if err == nil && (slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID)) {
				totals[role] += tick * time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime)
			}
		}
	}
	return totals
}
