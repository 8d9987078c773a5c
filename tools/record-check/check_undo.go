package main

import (
	"slices"
	"sort"
	"strings"
)

// Rewrite is one object before and after a commit.
type Rewrite struct{ before, after *Obj }

func (r Rewrite) dropped() []U { return without(r.before.Refs, r.after.Refs) }

// rewrites lists what an undo is about: the objects that its commit rewrote, or only those that lost a reference.
func (c *Checker) rewrites(undo *Event) (all []Rewrite) {
	if commit := c.commitAt(undo.ID); commit != nil {
		for _, w := range commit.writes {
			if r := (Rewrite{c.objects[w.ID].at(undo.ID - 1), c.objects[w.ID].at(undo.ID)}); r.before != nil && (undo.What != "links" || len(r.dropped()) > 0) {
				all = append(all, r)
			}
		}
	}
	return all
}

// putBack adds the dropped references that a list lacks. Each run follows its earlier neighbour or, if that has gone, takes its earlier place.
func putBack(r Rewrite, refs []U) (result []U) {
	stays, has, inserted, old := setOf(r.after.Refs), setOf(refs), map[int][]U{}, r.before.Refs
	for i, kept, place := 0, 0, 0; i < len(old); i++ {
		if stays[old[i]] {
			kept++
			continue
		}
		if i > 0 && stays[old[i-1]] {
			if place = min(kept, len(refs)); (place == 0 || refs[place-1] != old[i-1]) && has[old[i-1]] {
				place = slices.Index(refs, old[i-1]) + 1
			}
		}
		if !has[old[i]] {
			inserted[place] = append(inserted[place], old[i])
		}
	}
	for i := range len(refs) + 1 {
		result = append(append(result, inserted[i]...), refs[i:min(i+1, len(refs))]...)
	}
	return result
}

// alike says whether two versions hold the same.
func alike(a, b *Obj) bool {
	return a != nil && b != nil && a.Nonce == b.Nonce && a.Size == b.Size && slices.Equal(a.Refs, b.Refs)
}

// skippedFrom gives the references that skipConflicts leaves out of one list: those that are in the way
// as the undo commits, and those that were during the call, if the reply names them.
func (c *Checker) skippedFrom(e *Event, r Rewrite) (ids []U) {
	if e.Despite {
		ids = c.inTheWay(e, []Rewrite{r}, e.TID-1)
		for _, id := range without(without(r.dropped(), without(r.dropped(), e.Skipped)), ids) {
			if c.atSomeTid(e, func(at U) bool { return slices.Contains(c.inTheWay(e, []Rewrite{r}, min(at, e.TID-1)), id) }) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// undoWrites works out what an undo must have written, at this point of the replay.
func (c *Checker) undoWrites(e *Event) (writes []Obj) {
	var ids []U
	for _, r := range c.rewrites(e) {
		current := *c.objects[r.before.ID].last()
		if slices.Contains(e.Gone, current.ID) {
			continue
		}
		w := *r.before
		if w.Refs = without(w.Refs, without(e.Gone, current.Refs)); e.What == "links" {
			w = current
			if w.Refs = without(putBack(r, current.Refs), without(slices.Concat(e.Gone, c.skippedFrom(e, r)), current.Refs)); len(w.Refs) == len(current.Refs) {
				continue
			} else if !slices.Contains(e.IDs, w.ID) && !isLate(e) && c.hadAll(r, e) {
				continue // it had them all when the undo looked, and a commit dropped one during the call
			}
			w.Refs = c.placed(e, r, current, w.Refs)
		} else {
			c.expect("N2 undo: overwrites nothing that was written since", current.Version == e.ID ||
				alike(&current, r.after) && Micros(current.Version) < e.Ticket+20*milli, e, tell("object %d", w.ID))
		}
		w.Version, w.Edit = current.Version, false
		writes, ids = append(writes, w), append(ids, w.ID)
	}
	c.expect("N1 N4 undo: writes just what the commit rewrote", len(ids) == len(e.IDs) && len(without(ids, e.IDs)) == 0 || isLate(e), e, tell("want %v", ids))
	return writes
}

// placed gives the list that an undo of links made. The references may stand at its end only if the list was
// written during the call, or if the commit's versions may have gone. Then the first read since tells which it was.
func (c *Checker) placed(e *Event, r Rewrite, current Obj, inPlace []U) []U {
	low, _ := c.span(e.Call)
	busy, late := current.Version > low, Micros(e.ID) <= c.window.floor(Micros(e.TID)) && !c.pauseKeeps(e)
	if !busy && !late {
		return inPlace
	}
	seen := c.firstRead(current.ID, e.TID)
	fits := func(refs []U) bool {
		return seen != nil && slices.Equal(without(refs, without(refs, seen.Refs)), without(seen.Refs, without(seen.Refs, refs)))
	}
	back := without(inPlace, current.Refs)
	if appended := slices.Concat(current.Refs, without(r.dropped(), without(r.dropped(), back))); late && !fits(inPlace) && fits(appended) {
		return appended
	}
	if appended := edited(current.Refs, Obj{Add: back}); busy && !fits(inPlace) && fits(appended) {
		return appended
	}
	return inPlace
}

// firstRead is the oldest version from a TID on that some read showed of an object which an undo of links wrote.
func (c *Checker) firstRead(id, from U) (first *Obj) {
	if c.undone == nil {
		c.undone = map[U][]*Obj{}
		for _, e := range c.of["undo"] {
			for _, id := range e.IDs {
				c.undone[id] = []*Obj{}
			}
		}
		for _, e := range c.of["read"] {
			for i := range e.Objs {
				if o := &e.Objs[i]; e.Kind != "versions" && o.State == "PRESENT" && c.undone[o.ID] != nil {
					c.undone[o.ID] = append(c.undone[o.ID], o)
				}
			}
		}
	}
	for _, o := range c.undone[id] {
		if o.Version >= from && (first == nil || o.Version < first.Version) {
			first = o
		}
	}
	return first
}

// inTheWay lists the references that an undo of links would put back at a TID, although a later commit
// has dropped the same one again, or has taken the object from every place where this commit moved it.
func (c *Checker) inTheWay(e *Event, all []Rewrite, at U) (ids []U) {
	for _, r := range all {
		for _, id := range without(r.dropped(), c.objects[r.before.ID].at(at).Refs) {
			again, moved, stays := false, false, false
			for _, edge := range c.objects[id].inbound {
				again = again || edge.parent.id == r.before.ID && edge.from > e.ID && edge.to <= at
				if edge.from == e.ID && edge.parent.id != id {
					moved, stays = true, stays || c.hadEdge(edge.parent.id, id, at, at)
				}
			}
			if id != r.before.ID && (again || moved && !stays) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// leftDetached lists the work of other commits that a whole undo at a TID would leave detached: what hangs from a reference that
// the commit added, would have no path from the root, and was either reachable before the commit or holds something else than after it.
func (c *Checker) leftDetached(e *Event, all []Rewrite, at U) (ids []U) {
	earlier, gained, seen, cut, stack := map[U]*Obj{}, map[U][]U{}, map[U]bool{}, map[U]bool{}, []U(nil)
	for _, r := range all {
		earlier[r.before.ID], stack = r.before, append(stack, without(r.after.Refs, r.before.Refs)...)
		for _, id := range r.before.Refs {
			gained[id] = append(gained[id], r.before.ID)
		}
	}
	reached := func(from U) bool {
		above := map[U]bool{from: true}
		for queue := []U{from}; len(queue) > 0; queue = queue[1:] {
			if queue[0] == 0 {
				return true
			}
			parents := slices.Clone(gained[queue[0]])
			for _, edge := range c.objects[queue[0]].inbound {
				if edge.from <= at && edge.to > at && earlier[edge.parent.id] == nil {
					parents = append(parents, edge.parent.id)
				}
			}
			for _, id := range parents {
				if !above[id] && !cut[id] {
					above[id], queue = true, append(queue, id)
				}
			}
		}
		for id := range above {
			cut[id] = true
		}
		return false
	}
	wasTrash := map[*Object]bool{}
	for len(stack) > 0 {
		id := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; seen[id] || !cut[id] && reached(id) {
			seen[id] = true
			continue
		}
		seen[id] = true
		o, above := c.objects[id], []*Object(nil)
		stood := func(it Edge) bool { return it.from < e.ID && it.to >= e.ID && !wasTrash[it.parent] }
		if climb(o, stood, func(it *Object) bool { above = append(above, it); return it.id == 0 }) || !alike(o.at(at), o.at(e.ID)) {
			ids = append(ids, id)
		} else {
			for _, it := range above {
				wasTrash[it] = true
			}
		}
		stack = append(stack, o.at(at).Refs...)
	}
	return ids
}

// atSomeTid says whether a test holds at one of the TIDs that can have been the newest during a call.
func (c *Checker) atSomeTid(e *Event, test func(at U) bool) bool {
	low, high := c.span(e.Call)
	low = max(low, e.ID)
	return test(low) || test(high) || slices.ContainsFunc(c.commits[c.firstAfter(low):c.firstAfter(high)], func(it Commit) bool { return test(it.tid) })
}

// isLate says whether an undo's reply is a repeat's, and lacks the ids because the feed has passed it.
func isLate(e *Event) bool {
	return len(e.IDs) == 0 && e.T1 > Micros(e.TID)+60*second && Micros(e.TID) > e.T0 && e.Incomplete
}

// hadAll says whether the object had all its dropped references again at some TID of the call.
func (c *Checker) hadAll(r Rewrite, e *Event) bool {
	low, high := c.span(e.Call)
	return !slices.ContainsFunc(r.dropped(), func(id U) bool {
		return !c.hadEdge(r.before.ID, id, low, high) && !slices.Contains(e.Gone, id) && !slices.Contains(e.Skipped, id)
	})
}

// pauseKeeps says whether an undo's commit detached something for good, and one pause has stood from the end of its window through the call.
func (c *Checker) pauseKeeps(e *Event) bool {
	_, high := c.span(e.Call)
	// The earliest that its window can have ended.
	left := c.start + step*Micros(sort.Search(len(c.window.floors), func(i int) bool { return c.window.floors[i] >= Micros(e.ID) }))
	return slices.ContainsFunc(c.window.pauses, func(p Setting) bool { return p.sure.covers(left, e.T1) }) && slices.ContainsFunc(c.rewrites(e), func(r Rewrite) bool {
		return slices.ContainsFunc(r.dropped(), func(id U) bool {
			return heldThrough(c.objects[id], e.ID-1, e.ID-1) && !everHeld(c.objects[id], e.ID, high)
		})
	})
}

func (c *Checker) checkUndos() {
	for _, e := range slices.Concat(c.of["undo"], c.of["plan-undo"]) {
		if e.open() {
			continue
		}
		_, high := c.span(e.Call)
		all := c.rewrites(e)
		for _, id := range e.Gone {
			c.sawGone(id, e)
		}
		for _, again := range e.Attempts {
			c.expect("N1 undo: a ticket makes one commit", again.TID == e.TID, e, nil)
		}
		switch e.Err {
		case "":
			if c.checkNamed(e, all); e.Kind == "plan-undo" {
				c.expect("N1 plan-undo: an undo at some TID of the call would do just that", c.atSomeTid(e, func(at U) bool { return c.wouldDo(e, all, at) }) || c.writtenInCall(e, all), e, nil)
				break
			}
			if len(e.IDs) > 0 && e.What == "links" {
				var ids []U
				for _, r := range all {
					ids = append(ids, slices.DeleteFunc(c.inTheWay(e, []Rewrite{r}, e.TID-1), func(id U) bool { return !c.hadEdge(r.before.ID, id, e.TID, e.TID) })...)
				}
				c.expect("N2 undo: puts back no link that a later commit took away", len(ids) == 0, e, tell("objects %v", ids))
			} else if len(e.IDs) > 0 && !e.Despite {
				ids := slices.DeleteFunc(c.leftDetached(e, all, e.TID-1), func(id U) bool { return !heldThrough(c.objects[id], e.TID-1, e.TID-1) })
				c.expect("N2 undo: detaches no work of another commit", len(ids) == 0, e, tell("objects %v", ids))
			}
			if len(e.IDs) == 0 && !isLate(e) {
				c.expect("N2 undo: writes nothing only if no link is missing", e.What == "links" &&
					!slices.ContainsFunc(all, func(r Rewrite) bool { return !slices.Contains(e.Gone, r.before.ID) && !c.hadAll(r, e) }), e, nil)
			}
		case "CONFLICT":
			low, _ := c.span(e.Call)
			name := "N2 undo: a CONFLICT has its cause"
			if Micros(e.ID) <= c.window.floor(e.T1) && e.What == "" && slices.ContainsFunc(all, func(r Rewrite) bool { return c.objects[r.before.ID].versionAt(high) > e.ID }) {
				name += ", also past its window and after a later write"
			} else if Micros(e.ID) <= c.window.floor(e.T1) && e.What == "" {
				name += ", also past its window"
			}
			c.expect(name, c.mayBeLocked(e) || slices.ContainsFunc(all, func(r Rewrite) bool {
				o := c.objects[r.before.ID]
				return o.versionAt(high) > max(low, e.ID) || e.What == "" && !alike(o.at(high), r.after) || e.What == "links" && slices.ContainsFunc(r.dropped(), func(id U) bool {
					return slices.ContainsFunc(c.objects[id].inbound, func(edge Edge) bool { return edge.to > low && edge.to <= high })
				})
			}) || !e.Despite && c.atSomeTid(e, func(at U) bool { // the refusal must name an object that is in the way
				found := map[string]func(*Event, []Rewrite, U) []U{"": c.leftDetached, "links": c.inTheWay}[e.What](e, all, at)
				return len(without(e.AtFault, found)) < len(e.AtFault) || e.refusedBefore() && len(found) > 0
			}) || e.What == "" && !e.Despite && e.T1-e.T0 > 10*second && strings.Contains(e.Message, "took too long") &&
				slices.ContainsFunc(all, func(r Rewrite) bool { return len(without(r.after.Refs, r.before.Refs)) > 0 }), e, nil)
		case "INVALID": // so all that it rewrote has gone
			for _, r := range all {
				c.sawGone(r.before.ID, e)
			}
		case "DANGLING_REFERENCE", "RECLAIMED":
			for _, id := range e.AtFault {
				c.sawGone(id, e)
			}
		}
		if Micros(e.ID) > c.window.floor(e.T1) {
			c.expect("N3 undo: works for a window", e.Err != "SNAPSHOT_TOO_OLD", e, nil)
		} else if c.pauseKeeps(e) {
			c.expect("N3 undo: a pause keeps a detach past its window", e.Err != "SNAPSHOT_TOO_OLD", e, nil)
		}
	}
}

// writtenInCall says whether one of the objects was written during the call. A plan reads no single snapshot.
func (c *Checker) writtenInCall(e *Event, all []Rewrite) bool {
	low, high := c.span(e.Call)
	return slices.ContainsFunc(all, func(r Rewrite) bool { return c.objects[r.before.ID].versionAt(high) > max(low, e.ID) })
}

// wouldDo says whether an undo at a TID would be taken, and write what the plan says.
func (c *Checker) wouldDo(plan *Event, all []Rewrite, at U) bool {
	var ids []U
	for _, r := range all {
		current := c.objects[r.before.ID].at(at)
		if slices.Contains(plan.Gone, current.ID) {
			continue
		}
		if inTheWay := without(c.inTheWay(plan, []Rewrite{r}, at), plan.Gone); plan.What == "" && !alike(current, r.after) || plan.What != "" && !plan.Despite && len(inTheWay) > 0 {
			return false
		} else if plan.What == "" || len(without(r.dropped(), slices.Concat(current.Refs, plan.Gone, inTheWay))) > 0 {
			ids = append(ids, current.ID)
		}
	}
	return len(ids) == len(plan.IDs) && len(without(ids, plan.IDs)) == 0 && (plan.What != "" || plan.Despite ||
		!slices.ContainsFunc(c.leftDetached(plan, all, at), func(id U) bool { return heldThrough(c.objects[id], at, at) }))
}

// checkNamed judges the lists `skipped` and `inBoth` of an undo or a plan.
func (c *Checker) checkNamed(e *Event, all []Rewrite) {
	low, high := c.span(e.Call)
	for _, id := range e.Skipped {
		c.expect("N4 undo: it skips only what is in the way, if asked to", e.Despite && e.What == "links" &&
			c.atSomeTid(e, func(at U) bool { return slices.Contains(c.inTheWay(e, all, at), id) }), e, tell("object %d", id))
	}
	newPlace := func(id U, test func(parent U) bool) bool {
		return slices.ContainsFunc(c.objects[id].inbound, func(edge Edge) bool { return edge.from == e.ID && edge.parent.id != id && test(edge.parent.id) })
	}
	for _, id := range e.InBoth {
		c.expect("N7 undo: inBoth has only what the commit moved, and its new parent has", newPlace(id, func(parent U) bool { return c.hadEdge(parent, id, low, high) }), e, tell("object %d", id))
	}
	for _, r := range all {
		if e.Kind != "undo" || e.What != "links" || e.Incomplete || len(e.IDs) == 0 || slices.Contains(e.Gone, r.before.ID) {
			continue
		}
		for _, id := range without(r.dropped(), c.objects[r.before.ID].at(e.TID-1).Refs) {
			if !c.hadEdge(r.before.ID, id, low, e.TID) {
				c.expect("N4 undo: what it leaves out is named as reclaimed or skipped", slices.Contains(e.Gone, id) || slices.Contains(e.Skipped, id), e, tell("object %d", id))
			} else if c.hadEdge(r.before.ID, id, e.TID, e.TID) && id != r.before.ID && newPlace(id, func(parent U) bool {
				return c.objects[parent].goneBy > e.T1+5*second && Micros(c.objects[parent].lastAlive) > c.window.horizon(e.T1) &&
					slices.ContainsFunc(c.objects[id].inbound, func(edge Edge) bool { return edge.parent.id == parent && edge.from <= low && edge.to > high })
			}) {
				c.expect("N7 undo: inBoth has all that is now in two places", slices.Contains(e.InBoth, id), e, tell("object %d", id))
			}
		}
	}
}
