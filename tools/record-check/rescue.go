package main

import (
	"maps"
	"slices"
	"strings"
)

type ApprovalPlan struct {
	LeastObjects, MostObjects U
	KeptBy, Stranded          []U
}

// relinkCommit links a commit's orphans under a new parent that nobody else writes, so a read of it shows what was linked.
func (l *Load) relinkCommit(tid U) {
	parent := Obj{ID: l.newID()}
	if l.commit([]Obj{parent, {ID: l.shelf, Edit: true, Add: []U{parent.ID}}}, nil).Err != "" {
		return
	}
	var ticket struct{ Ticket string }
	var reply, again struct{ Tid U }
	e, start := &Event{Kind: "relink-commit", ID: tid, At: &parent.ID, Author: l.anyOf(operators)}, now()
	l.insist("ticket", fields{}, &ticket, 2*second)
	request := fields{"commit": tid, "under": parent.ID, "ticket": ticket.Ticket}
	e.Call = l.as(e.Author).insist(e.Kind, request, &reply, pick([]Micros{2 * second, 10 * second}))
	if e.T0, e.TID = start, reply.Tid; e.Err == "" && chance(0.3) {
		call := l.as(e.Author).insist(e.Kind, request, &again, 10*second)
		call.TID = again.Tid
		e.Attempts = []Call{e.Call, call}
	}
	for e.Objs == nil {
		e.Objs = l.read("read", []U{parent.ID}, 0, "").Objs
	}
	// A large detach takes several commits. Each appends, so the version before shows what the last one added.
	for o := e.Objs[0]; len(o.Refs) > 0; {
		earlier := l.read("read", []U{parent.ID}, o.Version-1, "")
		if earlier.Err == "" {
			o = earlier.Objs[0]
			e.Objs = append(e.Objs, o)
		} else if !earlier.open() {
			break
		}
	}
	l.record.add(e)
	l.at(now()+between(0, 2*l.grace.Load()), func() { l.commit([]Obj{{ID: l.shelf, Edit: true, Drop: []U{parent.ID}}}, nil) })
}

// keepOrphans sends what a client sends whose parts a full disk has refused, and looks for them a window later.
func (l *Load) keepOrphans(ids []U) {
	e := &Event{Kind: "keep", IDs: ids}
	e.Call = l.call(l.anyGateway(), "keep", fields{"ids": ids}, new(struct{}), 3*second)
	l.record.add(e)
	for _, tenths := range []Micros{1, 5, 9, 11} {
		l.at(e.T0+l.grace.Load()*tenths/10, func() { l.read("versions", []U{ids[0], l.below(ids[0], 1), l.below(ids[len(ids)-1], 2)}, 0, "") })
	}
}

func (l *Load) planApproval(sweep U) {
	e := &Event{Kind: "plan-approval", ID: sweep, Plan: new(ApprovalPlan)}
	e.Call = l.call(l.anyGateway(), e.Kind, fields{"sweep": sweep}, e.Plan, 10*second)
	l.record.add(e)
}

// Reach says, and remembers, whether the root reaches an object at one TID.
type Reach struct {
	tid   U
	known map[*Object]bool
}

func reachAt(tid U) *Reach { return &Reach{tid, map[*Object]bool{}} }

func (r *Reach) has(o *Object) bool {
	if held, known := r.known[o]; known {
		return held
	}
	var above []*Object
	held := climb(o, func(e Edge) bool {
		held, known := r.known[e.parent]
		return e.from <= r.tid && e.to > r.tid && (held || !known)
	}, func(it *Object) bool { above = append(above, it); return it.id == 0 || r.known[it] })
	if r.known[o] = held; !held {
		for _, it := range above {
			r.known[it] = false
		}
	}
	return held
}

// orphansOf gives what a commit cut off from the root, and what it created unlinked.
func (c *Checker) orphansOf(tid U) (cut, stillborn []*Object) {
	commit, before, after, seen := c.commitAt(tid), reachAt(tid-1), reachAt(tid), map[U]bool{}
	if commit == nil {
		return
	}
	var stack []U
	for _, w := range commit.writes {
		if o := c.objects[w.ID]; o.at(tid-1) == nil {
			if !after.has(o) {
				stillborn = append(stillborn, o)
			}
		} else if lost := without(o.at(tid-1).Refs, w.Refs); len(lost) > 0 && before.has(o) {
			stack = append(stack, lost...)
		}
	}
	for len(stack) > 0 {
		id := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; !seen[id] {
			if seen[id] = true; !after.has(c.objects[id]) {
				cut, stack = append(cut, c.objects[id]), append(stack, c.objects[id].at(tid-1).Refs...)
			}
		}
	}
	return
}

// waiting gives those of a commit's orphans that the root cannot have reached up to a TID, and that were surely there at some time.
func (c *Checker) waiting(orphans []*Object, tid, until U, at Micros) []*Object {
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.neverLinkedAgain(orphans, tid, until))), func(o *Object) bool {
		return o.thereAt < at && c.window.horizon(at) >= Micros(tid)
	})
}

// relinked is the write of one of the commits that a relink-commit made.
func (c *Checker) relinked(e *Event, tid U) []Obj {
	parent := *c.objects[*e.At].last()
	for _, seen := range e.Objs {
		if seen.Version >= tid {
			parent.Refs = seen.Refs
		}
	}
	return []Obj{parent}
}

func (c *Checker) checkRelinkCommits() {
	for _, e := range c.of["relink-commit"] {
		if c.expect("F1 every commit gets an outcome", !e.open(), e, nil); e.open() {
			continue
		}
		low, high := c.span(e.Call)
		cut, stillborn := c.orphansOf(e.ID)
		orphans, linked, blind := slices.Concat(cut, stillborn), e.Objs[0].Refs, c.rebuiltBlind(e.T1)
		own := map[U]bool{}
		for _, o := range orphans {
			own[o.id] = true
		}
		droppedInCall := slices.ContainsFunc(orphans, func(o *Object) bool {
			return slices.ContainsFunc(o.inbound, func(edge Edge) bool { return edge.to > low && edge.to <= high })
		})
		for _, again := range e.Attempts {
			c.expect("O9 O21 relink-commit: a ticket repeats its answer", again.Err == "" && again.TID == e.TID, e, nil)
		}
		if len(linked) > 0 && !blind {
			c.expect("O21 relink-commit: it links only that commit's orphans, once each", len(setOf(linked)) == len(linked) &&
				!slices.ContainsFunc(linked, func(id U) bool { return !own[id] }), e, nil)
		}
		parentHeld := heldThrough(c.objects[*e.At], low, high)
		switch e.Err {
		case "":
			c.expect("O21 relink-commit: the reply names the parent's last version", e.TID == e.Objs[0].Version && len(linked) > 0, e, nil)
			first := e.Objs[max(0, len(e.Objs)-2)].Version
			if reach := reachAt(e.TID); parentHeld && !blind {
				left := slices.DeleteFunc(c.waiting(orphans, e.ID, first-1, e.T1), reach.has)
				name := "O21 relink-commit: all that waited under the commit is reachable"
				if droppedInCall {
					name = lead + name + " (one lost a reference during the call)"
				}
				c.expect(name, len(left) == 0, e, func() string { return tell("%d of %d are not, such as %d", len(left), len(orphans), left[0].id)() })
			}
		case "INVALID":
			name := "O21 relink-commit: INVALID only if nothing waits"
			if blind {
				name += ", also after a rebuild met unjudged commits"
			}
			if left := c.waiting(orphans, e.ID, high, e.T1); parentHeld && len(linked) == 0 {
				c.expect(name, len(left) == 0, e, func() string { return tell("%d wait, such as %d", len(left), left[0].id)() })
			}
		case "CONFLICT":
			c.expect("O10 O21 relink-commit: a CONFLICT has its cause", droppedInCall || c.mayBeLocked(e) || e.refusedBefore() || blind, e, nil)
		}
		if e.Err != "" {
			c.expect("O21 relink-commit: a refusal says if it made a commit", (len(linked) > 0) == strings.Contains(e.Message, "are linked"), e, nil)
		}
	}
}

// refusedBefore says whether this only repeats a refusal whose reply was lost.
func (c Call) refusedBefore() bool {
	return c.Err == "CONFLICT" && c.Repeats > 0 && strings.Contains(c.Message, "was refused")
}

// checkKeeps judges `keep`, and the links of commits that a full disk refused. Each gives an orphan another window.
func (c *Checker) checkKeeps() {
	judge := func(name string, ids []U, call Call, e *Event) {
		for _, id := range ids {
			o := c.objects[id]
			if o.at(U(call.T0)) == nil || o.lastAlive == forever || Micros(o.lastAlive) > call.T0 {
				continue
			}
			details := tell("object %d, last alive at %.1f s and named at %.1f s, was gone by %.1f s", id, c.seconds(Micros(o.lastAlive)), c.seconds(call.T0), c.seconds(o.goneBy))
			if good := o.goneBy == never || c.window.unheld[c.window.place(o.goneBy)] >= call.T0-200*milli; Micros(o.lastAlive) > c.window.horizon(call.T1) {
				c.expect(name, good, e, details)
			} else if o.thereAt > call.T1+second {
				c.expect(lead+name+", even if it was due", good, e, details)
			}
		}
	}
	for _, e := range c.of["keep"] {
		if e.Err == "" {
			judge("F5 keep: a named orphan stays for another window", e.IDs, e.Call, e)
		}
	}
	for _, e := range c.of["commit"] {
		for _, a := range e.Attempts {
			if a.open() && strings.Contains(a.Message, " is full") {
				for _, w := range e.Objs {
					judge("F5 keep: what a full disk refused to link stays for another window", c.linkedBy(w), a, e)
				}
			}
		}
	}
}

// linkedBy gives the objects to which a write or an edit surely adds a reference.
func (c *Checker) linkedBy(w Obj) []U {
	if o := c.objects[w.ID]; w.Edit && o != nil {
		return slices.DeleteFunc(without(w.Add, w.Drop), func(id U) bool { return c.hadEdge(w.ID, id, 0, forever-1) })
	} else if old := o.at(w.Version); old != nil {
		return without(w.Refs, old.Refs)
	}
	return w.Refs
}

func (c *Checker) checkApprovalPlans() {
	for _, e := range c.of["plan-approval"] {
		if e.Err != "" || c.commitAt(e.ID) == nil || c.rebuiltBlind(e.T1) {
			continue
		}
		low, high := c.span(e.Call)
		cut, stillborn := c.orphansOf(e.ID)
		orphans := slices.Concat(cut, stillborn)
		// At most what they lead to, at any TID since, and the root has not held all the while.
		seen, stack, now, then := map[*Object]bool{}, slices.Clone(orphans), reachAt(high), reachAt(min(low, U(e.T0-30*second)))
		for len(stack) > 0 {
			o := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; o != nil && !seen[o] && (len(seen) < len(orphans) || !now.has(o) || !then.has(o) || !heldThrough(o, e.ID, high)) {
				seen[o] = true
				for v := o.at(high); v != nil; v = o.at(v.Version - 1) {
					for _, id := range v.Refs {
						stack = append(stack, c.objects[id])
					}
					if v.Version <= e.ID {
						break
					}
				}
			}
		}
		left := len(c.waiting(orphans, e.ID, high, e.T1))
		details := tell("%d orphans lead to %d, and %d wait", len(orphans), len(seen), left)
		c.expect("O20 plan-approval: the lower bound is not too high", e.Plan.LeastObjects <= e.Plan.MostObjects && int(e.Plan.LeastObjects) <= max(len(seen), len(orphans)), e, details)
		if len(e.Plan.KeptBy) == 0 {
			c.expect("O20 plan-approval: the upper bound is not too low", int(e.Plan.MostObjects) >= left, e, details)
		}
	}
}
