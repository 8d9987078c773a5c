package main

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// flood marks, in one of an object's slots, all that the root reaches over versions that stood at some TID from low to high.
func (m *Model) flood(slot int, low, high U) (mark int, reached []*Object) {
	m.floods++
	reached = []*Object{m.objects[0]}
	m.objects[0].marks[slot] = m.floods
	for i := 0; i < len(reached); i++ {
		for v := reached[i].at(high); v != nil; v = reached[i].at(v.Version - 1) {
			for _, id := range v.Refs {
				if o := m.objects[id]; o != nil && o.marks[slot] != m.floods {
					o.marks[slot], reached = m.floods, append(reached, o)
				}
			}
			if v.Version <= low {
				break
			}
		}
	}
	return m.floods, reached
}

// checkReachable judges the judge's running count, also after rebuilds. Each look takes a flood, so a large graph gets fewer.
func (c *Checker) checkReachable() {
	all := slices.CompactFunc(slices.Clone(c.statuses()), func(a, b *Event) bool { return a.Status.JudgedTid == b.Status.JudgedTid })
	for i := 0; i < len(all); i += 1 + len(all)*len(c.objects)/200_000_000 {
		if s := all[i].Status; s.JudgedTid > c.commits[0].tid {
			_, reached := c.flood(0, s.JudgedTid, s.JudgedTid)
			c.expect("D4 reachableObjects is exact at judgedTid", int(s.ReachableObjects) == len(reached), all[i],
				tell("at TID %d (%.3f s) got %d, want %d", s.JudgedTid, c.seconds(Micros(s.JudgedTid)), s.ReachableObjects, len(reached)))
		}
	}
}

// checkSweepLimit counts exactly what the largest detaches cut off, and those that the status shows.
func (c *Checker) checkSweepLimit() {
	all, weights := c.statuses(), map[U]int{}
	for _, o := range c.objects {
		weights[o.lastAlive]++
	}
	for _, e := range all {
		s := e.Status
		for _, d := range s.Detaches {
			weights[d.Commit] += 1000
		}
		for _, sweep := range s.Sweeps {
			if sweep.AwaitsApproval {
				weights[sweep.ID] += 1000
			}
		}
	}
	maps.DeleteFunc(weights, func(tid U, weight int) bool { return weight < 20 || c.commitAt(tid) == nil })
	tids := slices.SortedFunc(maps.Keys(weights), func(a, b U) int { return cmp.Or(weights[b]-weights[a], cmp.Compare(a, b)) })
	asked := slices.DeleteFunc(slices.Clone(tids[min(len(tids), 150):]), func(tid U) bool { return weights[tid] < 1000 })
	tids = slices.Concat(tids[:min(len(tids), 150)], asked[max(0, len(asked)-300):])
	for _, limit := range c.window.limits { // under a low limit, every commit that passes it
		for i := c.firstAfter(U(limit.sure.from)); limit.value < 100 && i < len(c.commits) && Micros(c.commits[i].tid) < limit.sure.to; i++ {
			if tid := c.commits[i].tid; len(c.dropsOf(&c.commits[i]).parents) > 0 && len(tids) < 3000 {
				if cut, _ := c.orphansOf(tid); len(cut) > int(limit.value) && !slices.Contains(tids, tid) {
					tids = append(tids, tid)
				}
			}
		}
	}
	for _, tid := range tids {
		c.checkDetach(tid, all)
	}
}

// rebuilt says whether the index may have been built again by then.
func (c *Checker) rebuilt(by Micros) bool {
	return slices.ContainsFunc(slices.Concat(c.of["rebuild"], c.of["index-lost"]), func(e *Event) bool { return e.T0 < by })
}

// rebuiltBlind says whether a rebuild may by then have met orphans whose commit nobody knows, which count as one detach.
// That takes commits that left their window unjudged. It counts from the rebuild's start.
func (c *Checker) rebuiltBlind(by Micros) bool {
	if c.blindFrom == 0 {
		c.blindFrom = never
		for _, e := range c.statuses() {
			s := e.Status
			unjudged := c.replacedAt(s.JudgedTid) <= c.window.floor(e.T1+3*second)
			if c.rebuilt(e.T1+10*second) && (unjudged || slices.ContainsFunc(s.Detaches, func(d Detach) bool { return d.FoundByRebuild }) ||
				slices.ContainsFunc(s.Sweeps, func(it Sweep) bool { return it.AwaitsApproval && c.commitAt(it.ID) == nil })) {
				for _, start := range slices.Concat(c.of["rebuild"], c.of["index-lost"]) {
					if start.T0 < e.T1+10*second && (c.blindFrom == never || start.T0 > c.blindFrom) {
						c.blindFrom = start.T0
					}
				}
				break
			}
		}
	}
	return c.blindFrom < by
}

// neverLinkedAgain gives those of a commit's orphans that the root cannot have reached since, up to a TID. They are surely still that commit's.
func (m *Model) neverLinkedAgain(orphans []*Object, tid, until U) map[*Object]bool {
	left, linked := map[*Object]bool{}, []*Object(nil)
	for _, o := range orphans {
		left[o] = true
	}
	for _, o := range orphans {
		if slices.ContainsFunc(o.inbound, func(e Edge) bool {
			return e.to > tid && e.from <= until && !left[e.parent] && everHeld(e.parent, tid, until)
		}) {
			linked = append(linked, o)
		}
	}
	for i := 0; i < len(linked); i++ {
		if o := linked[i]; left[o] {
			delete(left, o)
			for _, v := range o.versions {
				for _, id := range v.Refs {
					if v.Version >= o.versionAt(tid) && left[m.objects[id]] {
						linked = append(linked, m.objects[id])
					}
				}
			}
		}
	}
	return left
}

// checkNewLimits judges a commit that was in the trash when a limit was set, although some of its orphans may have gone by then.
// The limit applies if more than that many were still there, or once a status has shown the question.
func (c *Checker) checkNewLimits(tid U, orphans []*Object, approved Micros, statuses []*Event) {
	thereAfter := func(time Micros) []*Object {
		return slices.DeleteFunc(slices.Clone(orphans), func(o *Object) bool { return o.thereAt < time })
	}
	for i, limit := range c.window.limits {
		if limit.sure.from < Micros(tid) {
			continue
		}
		free, kept := approved, thereAfter(limit.sure.from)
		for _, next := range c.window.limits[i:] {
			if next.value > limit.value {
				free = min(free, next.perhaps.from)
			}
		}
		if len(kept) <= int(limit.value) {
			at := slices.IndexFunc(statuses, func(e *Event) bool {
				return limit.sure.covers(e.T0, e.T1) && slices.ContainsFunc(e.Status.Sweeps, func(s Sweep) bool { return s.ID == tid && s.AwaitsApproval })
			})
			if kept = nil; at >= 0 {
				kept = thereAfter(statuses[at].T1)
			}
		}
		if len(kept) > 0 && free > limit.sure.from {
			first := slices.MinFunc(kept, func(a, b *Object) int { return cmp.Compare(a.goneBy, b.goneBy) })
			c.expect("O7 limit: no orphan in the trash passes a new limit unapproved", first.goneBy >= free, nil,
				tell("commit %d, limit %d from %.1f s: object %d was there at %.1f s, gone by %.1f s, and free at %.1f s",
					tid, limit.value, c.seconds(limit.sure.from), first.id, c.seconds(first.thereAt), c.seconds(first.goneBy), c.seconds(free)))
		}
	}
}

func (c *Checker) checkDetach(tid U, statuses []*Event) {
	orphans, created := c.orphansOf(tid)
	stillborn, reachable := len(created), sync.OnceValue(func() int { _, before := c.flood(0, tid-1, tid-1); return len(before) })
	unlinked := slices.Collect(maps.Keys(c.neverLinkedAgain(orphans, tid, forever-1)))
	left, first := len(unlinked), &Object{goneBy: never}
	for _, o := range unlinked {
		if o.goneBy < first.goneBy {
			first = o
		}
	}
	// From `free` on it may be approved or within the limit. Before `passed` it may have been within the limit.
	free, passed := never, Micros(tid)
	for _, e := range c.of["approve-sweep"] {
		if e.ID == tid || c.rebuiltBlind(e.T0) && e.T0 > Micros(tid) {
			free = min(free, e.T0)
		}
	}
	c.checkNewLimits(tid, unlinked, free, statuses)
	for _, limit := range c.window.limits {
		if int(limit.value) < len(orphans) || limit.perhaps.to < Micros(tid) {
			continue
		} else if limit.perhaps.to != never && c.window.horizon(limit.perhaps.to) < Micros(tid) {
			passed = limit.perhaps.to // it ended before anything could go, and a new limit applies to the trash
		} else {
			free = min(free, limit.perhaps.from)
		}
	}
	facts := tell("commit %d (%.1f s) cut off %d objects, of which %d were never linked again, and made %d unlinked; object %d was gone by %.1f s, and free at %.1f s",
		tid, c.seconds(Micros(tid)), len(orphans), left, stillborn, first.id, c.seconds(first.goneBy), c.seconds(free))
	if free > Micros(tid) && left > 0 && (passed == Micros(tid) || left == len(orphans)) {
		c.expect("O7 limit: no orphan of a commit past the limit goes unapproved", first.goneBy >= free, nil, facts)
	}
	for _, e := range c.of["undo"] {
		if e.ID == tid && !e.open() && e.T1 < free && (left > 0 || len(e.IDs) > 0) && c.window.floor(passed) < Micros(tid) && Micros(tid) <= c.window.floor(e.T1) && !c.rebuiltBlind(e.T1) {
			c.expect("N3 undo: a question keeps a detach past its window", e.Err != "SNAPSHOT_TOO_OLD", e, facts)
		}
	}
	for _, e := range statuses {
		s, asked := e.Status, false
		for _, sweep := range s.Sweeps {
			asked = asked || sweep.ID == tid && sweep.AwaitsApproval
		}
		for _, d := range s.Detaches {
			if d.Commit == tid && d.Counted && !d.FoundByRebuild {
				details := func() string { return tell("%+v: ", d)() + facts() }
				c.expect("D1 limit: a detach counts no more than the commit cut off", int(d.Objects) <= len(orphans)+stillborn, e, details)
				c.expect("D4 limit: reachableBefore is exact, or 0", int(d.ReachableBefore) == reachable() || d.ReachableBefore == 0, e,
					func() string { return tell("want %d; ", reachable())() + details() })
				if c.window.horizon(e.T1) < Micros(tid) {
					c.expect("D1 limit: a detach counts all that is left of it", int(d.Objects) >= left, e, details)
				}
			}
		}
		if asked && !c.rebuiltBlind(e.T1) {
			c.expect("O7 limit: only a commit past the limit awaits approval", slices.ContainsFunc(c.window.limits, func(limit Setting) bool {
				return limit.perhaps.meets(Micros(tid), e.T1) && int(limit.value) < len(orphans)+stillborn
			}), e, facts)
		}
		if Micros(s.JudgedTid) > passed+5*second && e.T1 < free && left > 0 && (passed == Micros(tid) || left == len(orphans)) && !c.rebuilt(e.T1) && !c.faultNear(e.T0-8*second, e.T1) {
			c.expect("O7 limit: the status shows the question", asked && !s.PromiseKept, e, facts)
		}
	}
}
