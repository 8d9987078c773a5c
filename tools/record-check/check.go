package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
)

// Rule counts the observations that one rule judged. Its name starts with the promise's id.
type Rule struct {
	judged, broken int
	examples       []string
	witnesses      []*Event // some of the events that it judged, in which lies can be planted
	parts          [40]bool // the parts of the check that use it
}

type Report struct {
	rules   map[string]*Rule
	figures []string
}

// A rule whose name starts so is broken by a known bug, or is only a lead. It is shown, and fails no run.
const lead = "(lead) "

func (r *Report) passed() bool {
	for name, rule := range r.rules {
		if rule.broken > 0 && !strings.HasPrefix(name, lead) {
			return false
		}
	}
	return true
}

func (r *Report) print() {
	fmt.Println(strings.Join(r.figures, "\n"))
	broken, leads := 0, 0
	for name, rule := range r.rules {
		if rule.broken > 0 && strings.HasPrefix(name, lead) {
			leads++
		} else if rule.broken > 0 {
			broken++
		}
	}
	fmt.Printf("%d rules judged something; %d are broken, and %d leads\n", len(r.rules), broken, leads)
	fmt.Printf("%10s %8s  %s\n", "judged", "broken", "rule")
	for _, name := range slices.Sorted(maps.Keys(r.rules)) {
		rule := r.rules[name]
		fmt.Printf("%10d %8d  %s\n", rule.judged, rule.broken, name)
		for _, example := range rule.examples {
			fmt.Println("                       -", example)
		}
	}
}

type Checker struct {
	Report
	Model
	window    *Window
	of        map[string][]*Event // by kind
	start     Micros
	part      int
	answered  []*Event // the statuses
	floors    []Micros // for each of those
	blindFrom Micros
	undone    map[U][]*Obj // what reads showed of the objects that undos wrote
}

// expect judges one observation. The details are worked out only if it is broken.
func (c *Checker) expect(name string, good bool, e *Event, details func() string) {
	rule := c.rules[name]
	if rule == nil {
		rule = new(Rule)
		c.rules[name] = rule
	}
	if rule.parts[c.part] = true; good && e != nil && len(rule.witnesses) < 5000 && (len(rule.witnesses) == 0 || rule.witnesses[len(rule.witnesses)-1] != e) {
		rule.witnesses = append(rule.witnesses, e)
	}
	if rule.judged++; !good {
		if rule.broken++; rule.broken <= 2 || !strings.HasPrefix(name, lead) && rule.broken&(rule.broken-1) == 0 && len(rule.examples) < 8 {
			text := c.describe(e)
			if details != nil {
				text = details() + "; " + text
			}
			rule.examples = append(rule.examples, text)
		}
	}
}

func (c *Checker) seconds(time Micros) float64 { return float64(time-c.start) / 1e6 }

func (c *Checker) describe(e *Event) string {
	if e == nil {
		return ""
	}
	short := *e
	short.Objs = short.Objs[:min(len(short.Objs), 4)]
	if e.Status != nil {
		status := *e.Status
		status.Nodes, short.Status = nil, &status
	}
	text := string(must(json.Marshal(short)))
	return fmt.Sprintf("at %.3f to %.3f s: %s", c.seconds(e.T0), c.seconds(e.T1), text[:min(len(text), 700)])
}

func tell(format string, args ...any) func() string {
	return func() string { return fmt.Sprintf(format, args...) }
}

// Other rules judge whether these were rightly INVALID.
var mayBeInvalid = []string{"altered", "undated", "add-hold", "add-token", "approve-sweep", "plan-approval", "undo", "plan-undo", "relink-commit",
	"add-ledger-member", "remove-ledger-member", "forget-node"}

// check judges a whole record, and leaves it unchanged. With `only`, it leaves out what that rule does not need.
func check(events []*Event, only *Rule) *Checker {
	c := &Checker{Report: Report{rules: map[string]*Rule{}}, Model: Model{objects: map[U]*Object{}}, of: map[string][]*Event{}}
	for _, e := range events {
		kind := e.Kind
		if kind == "versions" || kind == "fetch" {
			kind = "read"
		}
		c.of[kind] = append(c.of[kind], e)
	}
	c.start, c.window = c.of["begin"][0].T0, newWindow(c.of)
	for _, e := range events {
		c.expect("A4 only listed errors are given", e.Err == "" || slices.Contains([]string{"UNAVAILABLE", "CONFLICT",
			"DANGLING_REFERENCE", "RECLAIMED", "SNAPSHOT_TOO_OLD"}, e.Err) || slices.Contains(mayBeInvalid, e.Kind) && e.Err == "INVALID" ||
			e.Kind == "probe" && (e.Err == "FORBIDDEN" || e.turnedAway()) ||
			e.Err == "INVALID" && e.What == "soon" || e.Err == "EXPIRED" && e.Steps != nil, e, nil)
	}
	// The first eight parts note what was seen of each object, which the others need.
	for i, part := range []func(){c.replay, c.checkRequestIDs, c.checkRefusals, c.checkUndos, c.checkReads, c.checkLists, c.checkExplains, c.checkReclaiming,
		c.checkFetches, c.checkTwoSteps, c.checkCopies, c.checkFeed, c.checkReferrers, c.checkPreviews, c.checkAudits, c.checkOrders, c.checkStatuses,
		c.checkTokens, c.checkLog, c.checkRelinkCommits, c.checkKeeps, c.checkApprovalPlans, c.checkPlacement,
		c.checkLags, c.checkReachable, c.checkSweepLimit, c.checkLargeDetaches, c.checkSetsInUse, c.checkFiles, c.checkEnd, c.sumUp} {
		if c.part = i; i < 8 || only == nil || only.parts[i] {
			part()
		}
	}
	return c
}

// madeCommits lists the acknowledged commits, and those that the feed shows `relink` to have made.
func (c *Checker) madeCommits() {
	made := map[U]bool{}
	for _, e := range c.of["commit"] {
		c.expect("F1 every commit gets an outcome", !e.open(), e, nil)
		if e.Err == "" {
			c.expect("T2 no TID is given twice", !made[e.TID], e, nil)
			made[e.TID], c.commits = true, append(c.commits, Commit{tid: e.TID, event: e, writes: e.Objs})
		}
	}
	for _, e := range c.of["undo"] {
		// A late repeat may lack the ids. An undo of links that found nothing to do gives another commit's TID.
		if c.expect("F1 every commit gets an outcome", !e.open(), e, nil); e.Err == "" && (len(e.IDs) > 0 || !made[e.TID] && isLate(e)) {
			c.expect("T2 no TID is given twice", !made[e.TID], e, nil)
			made[e.TID], c.commits = true, append(c.commits, Commit{tid: e.TID, event: e})
		}
	}
	unanswered := map[*Event]bool{}
	for _, e := range c.of["relink"] {
		unanswered[e] = e.open()
	}
	for _, page := range c.of["changes"] {
		for _, change := range page.Changes {
			if made[change.TID] || Micros(change.TID) < c.start {
				continue
			}
			fits := func(e *Event) bool { return slices.Equal(change.Written, []U{*e.At}) }
			inCall := func(e *Event) bool { // nobody else writes its parent, which is read after the reply
				return fits(e) && Micros(change.TID) > e.T0-20*milli && (e.open() || change.TID <= e.Objs[0].Version)
			}
			if at := slices.IndexFunc(c.of["relink-commit"], inCall); at >= 0 {
				made[change.TID], c.commits = true, append(c.commits, Commit{tid: change.TID, event: c.of["relink-commit"][at]})
				continue
			}
			at := slices.IndexFunc(c.of["relink"], func(e *Event) bool { return e.TID == change.TID && fits(e) })
			for i, e := range c.of["relink"] {
				if at < 0 && unanswered[e] && fits(e) && e.T0 < Micros(change.TID) {
					at = i
				}
			}
			c.expect("A5 nothing is stored but what was acknowledged", at >= 0, page, tell("commit %v", change))
			if made[change.TID] = true; at >= 0 {
				unanswered[c.of["relink"][at]] = false
				c.commits = append(c.commits, Commit{tid: change.TID, event: c.of["relink"][at]})
			}
		}
	}
	slices.SortFunc(c.commits, func(a, b Commit) int { return cmp.Compare(a.tid, b.tid) })
}

// replay runs the commits in the order of their TIDs, in which each must have been right.
func (c *Checker) replay() {
	for _, e := range c.of["read"] {
		if e.What == "first" && e.Err == "" {
			c.apply(Commit{tid: e.Objs[0].Version, writes: e.Objs})
		}
	}
	c.madeCommits()
	for _, commit := range c.commits {
		if !commit.event.open() {
			c.acks = append(c.acks, commit.event.Call)
		}
	}
	slices.SortFunc(c.acks, func(a, b Call) int { return cmp.Compare(a.T1, b.T1) })
	for i := 1; i < len(c.acks); i++ {
		c.acks[i].TID = max(c.acks[i].TID, c.acks[i-1].TID)
	}
	for i := range c.commits {
		commit := &c.commits[i]
		e := commit.event
		if e.Kind == "relink" {
			parent := *c.objects[*e.At].last()
			low, _ := c.span(e.Call)
			c.expect("O10 relink commits only if the reference was missing during the call", !slices.ContainsFunc(c.objects[e.ID].inbound, func(it Edge) bool {
				return it.parent.id == parent.ID && it.from <= low && it.to == forever
			}), e, nil)
			parent.Refs, parent.Edit = edited(parent.Refs, Obj{Add: []U{e.ID}}), false
			commit.writes = []Obj{parent}
		}
		if e.Kind == "relink-commit" {
			commit.writes = c.relinked(e, commit.tid)
		}
		if e.Kind == "undo" {
			commit.writes = c.undoWrites(e)
		}
		commit.writes = c.resolveEdits(commit.writes, e)
		c.expect("T2 TIDs rise in real-time order", commit.tid > c.ackedBefore(e.T0), e, nil)
		c.expect("T2 TIDs are near the time of day", Micros(commit.tid) > e.T0-20*milli && (e.open() || Micros(commit.tid) < e.T1+20*milli), e, nil)
		for _, o := range slices.Concat(commit.writes, e.Checks) {
			c.expect("T7 accepted writes and checks had the version", c.objects[o.ID].versionAt(forever) == o.Version, e, tell("object %d", o.ID))
			c.sawThere(c.objects[o.ID], e)
		}
		c.apply(*commit)
		for _, w := range commit.writes {
			for _, id := range w.Refs {
				c.expect("B2 stored references name created objects", c.objects[id] != nil, e, nil)
			}
		}
	}
	c.findLastAlive()
	for _, e := range c.of["relink"] {
		if low, high := c.span(e.Call); e.Err == "" {
			c.expect("O10 after relink the parent refers to it", c.hadEdge(*e.At, e.ID, low, high), e, nil)
		}
	}
	ranges := slices.SortedFunc(slices.Values(c.of["ids"]), func(a, b *Event) int { return cmp.Compare(a.ID, b.ID) })
	for i := 1; i < len(ranges); i++ {
		c.expect("T3 no id is given twice", ranges[i-1].ID+U(ranges[i-1].N) <= ranges[i].ID, ranges[i], nil)
	}
}

func (c *Checker) sawThere(o *Object, e *Event) {
	if o != nil && e.T0 > o.thereAt {
		o.thereAt, o.thereCall = e.T0, e
	}
}

func (c *Checker) sawGone(id U, e *Event) {
	o := c.objects[id]
	c.expect("T4 only created objects are reclaimed", o != nil, e, tell("object %d", id))
	if o != nil && e.T1 < o.goneBy {
		o.goneBy, o.goneCall = e.T1, e
	}
}

func (c *Checker) checkRequestIDs() {
	first := map[string]*Event{}
	for _, e := range c.of["commit"] {
		first[e.Name] = e
		for _, a := range e.Attempts {
			if len(e.Attempts) > 1 && !a.open() {
				c.expect("T8 all attempts have one outcome", a.TID == e.TID, e, tell("%+v", e.Attempts))
			}
		}
	}
	for _, e := range c.of["repeat"] {
		if !e.open() {
			c.expect("T8 a late repeat gets the same TID", e.TID == first[e.Name].TID, e, nil)
		}
	}
	for _, e := range c.of["altered"] {
		if !e.open() {
			c.expect("T8 other content is INVALID", e.Err == "INVALID", e, nil)
		}
	}
	for _, e := range c.of["undated"] {
		c.expect("E3 edit: edits with no write and no date are INVALID", e.Err == "INVALID", e, nil)
	}
	for _, e := range slices.Concat(c.of["commit"], c.of["repeat"], c.of["altered"], c.of["late-end"], c.of["undo"], c.of["relink"]) {
		c.expect("T8 W5 no outcome is forgotten within 10 minutes", !e.Forgotten && !slices.ContainsFunc(e.Attempts, func(a Call) bool { return a.Forgotten }) &&
			!slices.ContainsFunc(e.Steps, func(s Step) bool { return s.Forgotten }), e, nil)
	}
}

func (c *Checker) checkRefusals() {
	for _, e := range slices.Concat(c.of["commit"], c.of["relink"]) {
		low, high := c.span(e.Call)
		named := slices.Concat(e.Objs, e.Checks)
		if e.Err == "" || e.open() || e.Err == "EXPIRED" || e.Kind == "relink" && e.Err == "CONFLICT" {
			continue
		}
		c.expect("A4 a refusal names objects", len(e.AtFault) > 0, e, nil)
		for _, id := range e.AtFault {
			o, at := c.objects[id], slices.IndexFunc(named, func(o Obj) bool { return o.ID == id })
			switch e.Err {
			case "CONFLICT":
				stale := func(it Obj) bool {
					return it.ID == id && !it.Edit && (o.versionAt(low) != it.Version || o.versionAt(high) != it.Version)
				}
				if at >= 0 && named[at].Edit && !slices.ContainsFunc(named, stale) {
					c.expect("E2 edit: an edit conflicts only with a lock", c.mayBeLocked(e), e, nil)
				} else {
					c.expect("A4 CONFLICT has its cause", slices.ContainsFunc(named, stale) || at >= 0 && c.mayBeLocked(e), e, nil)
				}
			case "RECLAIMED":
				c.sawGone(id, e)
			case "DANGLING_REFERENCE":
				c.expect("A4 DANGLING_REFERENCE names a reference", e.Kind == "relink" || slices.ContainsFunc(e.Objs, func(w Obj) bool { return slices.Contains(w.Refs, id) || slices.Contains(w.Add, id) }), e, nil)
				if o.at(low) != nil {
					c.sawGone(id, e)
				}
			}
		}
	}
}

// replacedAt is when the first commit after a TID was made.
func (c *Checker) replacedAt(tid U) Micros {
	if i := c.firstAfter(tid); i < len(c.commits) {
		return Micros(c.commits[i].tid)
	}
	return never
}

func (c *Checker) checkReads() {
	for _, e := range c.of["read"] {
		if e.At != nil && !e.open() && Micros(*e.At) > c.start && e.What != "soon" {
			c.expect(map[bool]string{false: "T6 a snapshot stays for a window", true: "T12 fetch: a TID with its history is served for a window"}[e.Kind == "fetch"], e.Err == "" || c.replacedAt(*e.At) <= c.window.floor(e.T1), e,
				tell("%d ms early", (c.replacedAt(*e.At)-c.window.floor(e.T1))/milli))
		} else if e.At == nil && !e.open() {
			c.expect("T4 a read of the newest state is not refused", e.Err == "", e, nil)
		}
		if e.Err != "" {
			continue
		}
		if e.At == nil {
			c.expect("T4 a read has every acknowledged commit", e.TID >= c.ackedBefore(e.T0), e, nil)
		} else {
			c.expect("T4 a read is at the TID asked", e.TID == *e.At, e, nil)
		}
		c.expect("T4 objects come in the order asked", e.Asked == nil, e, nil)
		gone := map[U]bool{}
		for _, got := range e.Objs {
			if got.State == "RECLAIMED" {
				gone[got.ID] = true
			}
		}
		for place, got := range e.Objs {
			want := c.objects[got.ID].at(e.TID)
			details := func() string { return difference(got, want) }
			switch got.State {
			case "RECLAIMED":
				c.expect("T4 what is not yet created is ABSENT", want != nil, e, details)
				c.sawGone(got.ID, e)
			case "ABSENT":
				c.expect("B3 T4 what is created is not ABSENT", want == nil, e, details)
			default:
				same := want != nil && want.Version == got.Version && (e.Kind == "versions" && got.Size+len(got.Refs) == 0 ||
					e.Kind != "versions" && want.Nonce == got.Nonce && want.Size == got.Size && slices.Equal(want.Refs, got.Refs))
				c.expect(c.readRule(e, want), same, e, details)
				if e.Kind != "fetch" { // which may still show what was reclaimed after its TID
					c.sawThere(c.objects[got.ID], e)
				}
				if want != nil && len(gone) > 0 && (e.Kind != "fetch" || place < len(e.Fetch.IDs)) {
					c.expect("T5 a read shows no half of a sweep", !slices.ContainsFunc(want.Refs, func(id U) bool { return gone[id] }), e, details)
				}
			}
		}
	}
}

// checkReclaiming judges all that was seen of reclaimed objects, by whatever call.
func (c *Checker) checkReclaiming() {
	var gone []*Object
	closest := never
	for _, o := range c.objects {
		if o.goneBy == never {
			continue
		}
		gone = append(gone, o)
		c.expect("B1 B2 what the root reaches is not reclaimed", o.lastAlive != forever, o.goneCall, tell("object %d", o.id))
		if o.lastAlive != forever {
			margin := c.window.horizon(o.goneBy) - Micros(o.lastAlive)
			closest = min(closest, margin)
			c.expect("B1 B13 C1 O1 O3 O4 O6 nothing goes before its window ends", margin >= 0, o.goneCall,
				tell("object %d, last alive at %d, went %d ms early", o.id, o.lastAlive, -margin/milli))
		}
	}
	c.figures = append(c.figures, fmt.Sprintf("closest sight of a reclaimed object: %d ms after its window", closest/milli))
	slices.SortFunc(gone, func(a, b *Object) int { return cmp.Compare(a.goneBy, b.goneBy) })
	for _, first := range gone { // whatever refers to a reclaimed object is reclaimed
		for stack := []*Object{first}; len(stack) > 0; {
			o := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			for _, e := range o.inbound {
				if e.to == forever && e.parent.goneBy > o.goneBy {
					e.parent.goneBy, e.parent.goneCall, stack = o.goneBy, o.goneCall, append(stack, e.parent)
				}
			}
		}
	}
	for _, o := range gone {
		c.expect("T5 B2 nothing reclaimed comes back", o.thereAt <= o.goneBy, o.thereCall,
			func() string { return fmt.Sprintf("object %d was gone %s", o.id, c.describe(o.goneCall)) })
		for _, stop := range slices.Concat(c.window.pauses, c.window.holds) {
			if stop.from == nil && stop.sure.covers(o.thereAt, o.thereAt) {
				c.expect("O1 O3 nothing goes in a pause or hold", o.goneBy > stop.sure.to, o.goneCall, tell("object %d", o.id))
			}
		}
	}
}

func (c *Checker) checkFeed() {
	for _, e := range c.of["changes"] {
		if e.open() || Micros(*e.At) < c.start {
			continue
		}
		if e.Err != "" {
			c.expect("H4 the feed reaches back a window and a minute", c.replacedAt(*e.At) <= min(e.T1-60*second, c.window.floor(e.T1)), e, nil)
			continue
		}
		ids := 0
		want := c.commits[c.firstAfter(*e.At):c.firstAfter(max(e.TID, *e.At))]
		c.expect("H1 a page has each commit once, in order", e.TID >= *e.At && slices.EqualFunc(want, e.Changes, func(a Commit, b Change) bool {
			var written []U
			for _, w := range a.writes {
				written = append(written, w.ID)
			}
			ids += len(written)
			return a.tid == b.TID && slices.Equal(slices.Sorted(slices.Values(written)), slices.Sorted(slices.Values(b.Written)))
		}), e, tell("%d commits for %d", len(e.Changes), len(want)))
		for _, commit := range want {
			if by := commit.event; by.Kind == "undo" || by.Steps != nil || slices.ContainsFunc(by.Objs, func(o Obj) bool { return o.Edit }) {
				_, shown := slices.BinarySearchFunc(e.Changes, commit.tid, func(it Change, tid U) int { return cmp.Compare(it.TID, tid) })
				c.expect("H1 feed: edits, finishes and undos are in the feed", shown, e, tell("commit %d", commit.tid))
			}
		}
		c.expect("H2 a page keeps its limit", len(e.Changes) <= int(e.N), e, nil)
		if !e.Wait && len(e.Changes) < int(e.N) && ids < 50000 {
			c.expect("H2 a page has all that was acknowledged", e.TID >= c.ackedBefore(e.T0), e, tell("%d commits, %d ids", len(e.Changes), ids))
		}
	}
}

func (c *Checker) checkReferrers() {
	for _, e := range c.of["referrers"] {
		o := c.objects[e.ID]
		if e.Err != "" || o == nil {
			continue
		}
		c.expect("T9 referrers ascend, once each, within the limit", len(e.IDs) <= int(e.N) && slices.IsSorted(e.IDs) &&
			len(slices.Compact(slices.Clone(e.IDs))) == len(e.IDs) && (e.At == nil || len(e.IDs) == 0 || e.IDs[0] > *e.At), e, nil)
		right, missing := 0, []U(nil)
		for _, edge := range o.inbound {
			p := edge.parent
			if edge.from > e.TID || edge.to <= e.TID || p == o || e.At != nil && p.id <= *e.At {
				continue
			}
			if _, listed := slices.BinarySearch(e.IDs, p.id); listed {
				right++
			} else if (len(e.IDs) == 0 || p.id < e.IDs[len(e.IDs)-1] || len(e.IDs) < int(e.N)) &&
				(Micros(p.lastAlive) > c.window.horizon(e.T1) || p.thereAt > e.T1) {
				missing = append(missing, p.id)
			}
		}
		c.expect("T9 B8 each referrer refers to it at that TID", right == len(e.IDs), e, nil)
		c.expect("T9 B8 no referrer is missing", missing == nil, e, tell("missing %v", missing[:min(len(missing), 5)]))
	}
}

func (c *Checker) checkExplains() {
	for _, e := range c.of["explain"] {
		if e.Err != "" {
			continue
		}
		x, o := e.Explain, c.objects[e.ID]
		low, high := c.span(e.Call)
		c.expect("O11 explain calls ABSENT just what is not created", x.Fate == "ABSENT" && o.at(low) == nil || x.Fate != "ABSENT" && o.at(high) != nil, e, nil)
		c.expect(lead+"O12 explain decides", x.Fate != "UNDECIDED" || e.T1-e.T0 > 690*milli, e, nil)
		if o == nil {
			continue
		}
		if x.Fate == "REACHABLE" || x.Fate == "DETACHED" {
			c.sawThere(o, e)
			good := len(x.Path) > 0 && x.Path[len(x.Path)-1] == e.ID && (x.Fate == "DETACHED" || x.Path[0] == 0 || x.OmittedSteps > 0)
			for i := 1; good && i < len(x.Path); i++ {
				good = c.hadEdge(x.Path[i-1], x.Path[i], low, high)
			}
			c.expect("O11 each step of a "+x.Fate+" path stood during the call", good, e, nil)
		}
		switch x.Fate {
		case "DETACHED":
			c.expect("O11 what is DETACHED was so during the call", !heldThrough(o, low, high), e, nil)
			c.expect("O11 what is DETACHED was so at some TID of the call", c.wasDetached(o, low, high), e, nil)
			if c.commitAt(x.DetachedBy) != nil {
				c.expect("O11 the named commit left it unreachable, which it was not before", !heldThrough(o, x.DetachedBy, x.DetachedBy) &&
					(o.at(x.DetachedBy-1) == nil || heldThrough(o, x.DetachedBy-1, x.DetachedBy-1)), e, nil)
			}
			c.expect("O11 O14 lastUse is never too late", x.LastUse <= o.lastAlive || c.rebuilt(e.T1), e, tell("last alive at %d", o.lastAlive))
			if commit := c.commitAt(x.DetachedBy); commit != nil && x.Author != "" {
				c.expect("O19 explain has the commit's token and note", c.namesCommit(commit, x.Author, x.Note, e.T1), e, nil)
			}
			if x.CutOff != nil && x.FormerParent != nil {
				c.expect("O11 the named commit cut that reference", c.hadEdge(*x.FormerParent, *x.CutOff, x.DetachedBy-1, x.DetachedBy-1) &&
					!c.hadEdge(*x.FormerParent, *x.CutOff, x.DetachedBy, x.DetachedBy), e, nil)
				c.expect("O12 an advised relink would work", everHeld(c.objects[*x.FormerParent], low, high) &&
					climb(o, func(it Edge) bool { return it.from <= high && it.to > low }, func(it *Object) bool { return it.id == *x.CutOff }), e, nil)
			}
			c.expect(lead+"O11 nothing goes over 1 s before explain's due time", x.DueInMs == 0 || len(c.window.graces) > 1 || len(c.window.holds) > 0 ||
				o.goneBy > e.T0+Micros(x.DueInMs)*milli-second, e, tell("gone at %.3f s", c.seconds(o.goneBy)))
		case "RECLAIMED":
			c.sawGone(e.ID, e)
			if x.ReclaimedAt != 0 {
				c.expect("O11 B1 reclaimedAt is after the window", Micros(o.lastAlive) <= c.window.horizon(Micros(x.ReclaimedAt)), e, tell("last alive at %d", o.lastAlive))
				c.expect("O11 reclaimedAt is when it went", Micros(x.ReclaimedAt) > o.thereAt-5*second && Micros(x.ReclaimedAt) < o.goneBy, e, tell("there at %.3f s", c.seconds(o.thereAt)))
			}
		}
	}
}

// wasDetached says whether there is a TID from low to high at which the root did not reach the object.
func (c *Checker) wasDetached(o *Object, low, high U) bool {
	if !heldThrough(o, low, low) {
		return true
	}
	cuts := map[U]bool{}
	climb(o, func(e Edge) bool {
		if e.to > low && e.to <= high {
			cuts[e.to] = true
		}
		return e.from <= high && e.to > low
	}, func(*Object) bool { return false })
	for tid := range cuts {
		if !heldThrough(o, tid, tid) {
			return true
		}
	}
	return false
}

func (c *Checker) checkPreviews() {
	for _, e := range c.of["preview"] {
		low, high := c.span(e.Call)
		c.checkCompletePreview(e)
		for i, s := range e.Preview.Subtrees {
			o := c.objects[s.Top]
			c.expect("O13 a previewed top is detached, or was by its commit", o != nil && (!s.Counted || !heldThrough(o, low, high) ||
				s.FormerParent == nil && !heldThrough(o, s.DetachedBy, s.DetachedBy)), e, tell("%+v", s))
			c.expect("O13 a previewed top is not yet reclaimed", o != nil && o.goneBy > e.T0, e, tell("%+v", s))
			if before := e.Preview.Subtrees[max(0, i-1)]; e.What == "time" {
				c.expect("O19 by time the newest come first", s.Mark <= before.Mark, e, tell("row %d: %+v after %+v", i, s, before))
			} else if e.What == "bytes" {
				c.expect("O19 by bytes the largest come first", s.Bytes <= before.Bytes || !s.BytesCounted || !before.BytesCounted, e, tell("row %d: %+v after %+v", i, s, before))
			} else {
				c.expect("O13 the largest come first", s.Objects <= before.Objects, e, tell("row %d: %+v after %+v", i, s, before))
			}
			if commit := c.commitAt(s.DetachedBy); commit != nil && e.Query != nil {
				c.expect("O19 a row has its commit's token and note", c.namesCommit(commit, s.Author, s.Note, e.T1), e, tell("%+v", s))
				c.expect("O19 a search gives only what fits", (e.Query.Author == "" || e.Query.Author == commit.event.Author) &&
					(e.Query.Parent == nil || slices.Contains(c.dropsOf(commit).parents, *e.Query.Parent)), e, tell("%+v", s))
			}
			if o != nil && s.DueInMs > 0 && len(c.window.graces) == 1 && !c.faultNear(e.T0-30*second, e.T1) {
				c.expect("O14 a previewed top does not go over 1 s before its due time", o.goneBy > e.T0+Micros(s.DueInMs)*milli-second, e, tell("%+v was gone at %.3f s", s, c.seconds(o.goneBy)))
			}
			if s.Counted && c.commitAt(s.DetachedBy) != nil && (i < 3 || i%40 == 0) {
				cut, stillborn := c.orphansOf(s.DetachedBy)
				c.expect("O13 D1 a row has no more than its commit orphaned, and its top is one of those", int(s.Objects) <= len(cut)+len(stillborn) &&
					(slices.Contains(cut, o) || slices.Contains(stillborn, o)), e, tell("%+v, of %d and %d", s, len(cut), len(stillborn)))
			}
			if s.FormerParent != nil {
				c.expect("O13 the former parent let go in that commit", c.hadEdge(*s.FormerParent, s.Top, s.DetachedBy-1, s.DetachedBy-1) &&
					!c.hadEdge(*s.FormerParent, s.Top, s.DetachedBy, s.DetachedBy), e, tell("%+v", s))
				c.expect("O13 the root reaches the former parent", everHeld(c.objects[*s.FormerParent], low, high), e, tell("%+v", s))
			}
		}
	}
}

// checkCompletePreview looks for some commits of the last window in a preview that claims to have all.
func (c *Checker) checkCompletePreview(e *Event) {
	if p, q := e.Preview, e.Query; p.Complete && p.NextPage == "" && q != nil && !c.rebuiltBlind(e.T1) {
		low, high := c.span(e.Call)
		listed := map[U]int{}
		for _, s := range p.Subtrees {
			listed[s.Mark] += int(s.Objects)
		}
		from := max(c.window.floor(e.T1), map[bool]Micros{true: e.T1 - e.N*milli}[e.N > 0])
		commits := c.commits[c.firstAfter(U(from)):c.firstAfter(max(U(from), min(low, p.JudgedTid)))]
		for i := 0; i < len(commits); i += 1 + len(commits)/150 {
			commit := &commits[i]
			if d := c.dropsOf(commit); len(d.parents) > 0 && (q.Author == "" || q.Author == commit.event.Author) && (q.Parent == nil || slices.Contains(d.parents, *q.Parent)) {
				cut, _ := c.orphansOf(commit.tid)
				if left := len(c.neverLinkedAgain(cut, commit.tid, high)); left > 0 {
					c.expect("O13 O19 a complete preview counts all that waits under a commit", listed[commit.tid] >= left, e,
						tell("commit %d (%.1f s) has %d, and %d are listed", commit.tid, c.seconds(Micros(commit.tid)), left, listed[commit.tid]))
				}
			}
		}
	}
}

func (c *Checker) checkAudits() {
	for _, e := range c.of["audit"] {
		if a := e.Audit; a != nil {
			c.expect("O16 B4 an audit is clean", a.MissedOrphans+a.DanglingReferences+a.IndexMismatches+a.ReplicaMismatches+a.LostBodies == 0 && len(a.Examples) == 0, e, nil)
			want := c.countReachable(a.Tid)
			c.expect("O16 an audit counts what the root reaches", int(a.Reachable) == want, e, tell("want %d", want))
		}
	}
}

func (c *Checker) checkOrders() {
	for _, kind := range orderKinds {
		for _, e := range c.of[kind] {
			// A hold cannot start outside the window, and the question of an approval can be withdrawn at any time.
			excused := kind == "approve-sweep" || kind == "add-token" && e.N != 0 && e.N*milli <= e.T1 || e.At != nil && Micros(*e.At) <= max(c.start, c.window.floor(e.T1))
			if strings.HasSuffix(kind, "-ledger-member") || kind == "forget-node" { // a node may be out, starting or not yet silent; the change must still end
				excused = true
			}
			c.expect("O8 an order is taken", e.Err == "" || (e.Err == "INVALID" || e.refusedBefore()) && excused, e, nil)
			for _, again := range e.Attempts {
				c.expect("O9 a ticket repeats its answer", again.Err == "" && again.TID == e.TID, e, nil)
			}
		}
	}
}

func (c *Checker) sumUp() {
	outcomes, faults, requests, peak := map[string]int{}, map[string]int{}, 0, 0
	for i, commit := range c.commits {
		peak = max(peak, c.firstAfter(commit.tid+U(second))-i)
	}
	for kind, events := range c.of {
		for _, e := range events {
			outcomes[strings.TrimSuffix(e.Kind+":"+e.Err, ":")]++
			for _, s := range e.Steps {
				outcomes[strings.TrimSuffix("step "+s.Path+":"+s.Err, ":")]++
			}
			if kind != "fault" && kind != "scan" {
				requests += max(1, len(e.Attempts)+len(e.Steps))
			}
		}
	}
	for _, e := range c.of["fault"] {
		faults[e.What]++
	}
	gap := Period{}
	for i := 1; i < len(c.acks); i++ {
		if c.acks[i].T1-c.acks[i-1].T1 > gap.to-gap.from {
			gap = Period{c.acks[i-1].T1, c.acks[i].T1}
		}
	}
	fromMemory, last := U(0), map[string]U{}
	for _, e := range c.statuses() {
		for _, n := range e.Status.Nodes {
			if count := n.Counters.FromMemory; count > last[n.Name] {
				fromMemory, last[n.Name] = fromMemory+count-last[n.Name], count
			} else if count < last[n.Name]/2 && n.Up { // it has been restarted
				last[n.Name] = count
			}
		}
	}
	length := c.seconds(c.of["calm"][0].T0)
	c.figures = append(c.figures,
		fmt.Sprintf("%d commits in %.0f s (%.0f/s), %d objects; the longest stop was %.1f s, from %.1f s", len(c.commits), length,
			float64(len(c.commits))/length, len(c.objects), float64(gap.to-gap.from)/1e6, c.seconds(gap.from)),
		fmt.Sprintf("%d requests; at most %d commits in one second; about %d objects came from gateways' memory", requests, peak, fromMemory),
		fmt.Sprint("faults: ", faults), fmt.Sprint("calls: ", outcomes))
}

// statuses gives those that were answered, in the order of their requests.
func (c *Checker) statuses() []*Event {
	if c.answered == nil {
		c.answered = slices.DeleteFunc(slices.Clone(c.of["status"]), func(e *Event) bool { return e.Err != "" || e.T0 < c.start })
		sort.Slice(c.answered, func(a, b int) bool { return c.answered[a].T0 < c.answered[b].T0 })
	}
	return c.answered
}

// tellStory prints the history of an object and of the nearest orphans above it, in seconds since the start.
func (c *Checker) tellStory(id U) {
	above := 0
	climb(c.objects[id], func(e Edge) bool { return e.to == forever }, func(o *Object) bool {
		if above++; above <= 25 {
			fmt.Printf("%d: last used %.1f, last alive %.1f, there at %.1f, gone by %.1f, refers to %d, referrers", o.id,
				c.seconds(Micros(o.uses[len(o.uses)-1])), c.seconds(Micros(o.lastAlive)), c.seconds(max(o.thereAt, c.start)), c.seconds(o.goneBy), len(o.last().Refs))
			for _, e := range o.inbound[max(0, len(o.inbound)-6):] {
				fmt.Printf(" %d[%.1f,%.1f)", e.parent.id, c.seconds(Micros(e.from)), min(c.seconds(Micros(e.to)), 9999))
			}
			fmt.Println()
		}
		return false
	})
	fmt.Println(above-1, "objects lie above it")
}
