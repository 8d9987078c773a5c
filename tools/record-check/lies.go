package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// A Lie changes the first event of its kind, which may end in a colon and an error, from the middle of the record on, that suits it.
// Without a kind, it changes one that its rule has judged.
type Lie struct {
	what, kind string
	rule       string // a part of the name of the rule that must catch it
	plant      func(e *Event) bool
}

func hasState(e *Event, state string, change func(*Obj)) bool {
	at := slices.IndexFunc(e.Objs, func(o Obj) bool { return o.State == state })
	if at >= 0 {
		change(&e.Objs[at])
	}
	return at >= 0
}

var lies = []Lie{
	{"a wrong body", "read", "as its last commit", func(e *Event) bool { return hasState(e, "PRESENT", func(o *Obj) { o.Nonce++ }) }},
	{"a lost object", "read", "is not ABSENT", func(e *Event) bool { return hasState(e, "PRESENT", func(o *Obj) { o.State = "ABSENT" }) }},
	{"a stale read", "read", "every acknowledged commit", func(e *Event) bool { e.TID -= U(30 * second); return e.At == nil }},
	{"a home is reclaimed", "read", "what the root reaches", func(e *Event) bool {
		if len(e.Objs) == 7 {
			e.Objs[5].State = "RECLAIMED"
		}
		return len(e.Objs) == 7
	}},
	{"orphans go 20 s early", "versions", "before its window ends", func(e *Event) bool {
		e.T0, e.T1 = e.T0-20*second, e.T1-20*second
		return len(e.Objs) > 100 && hasState(e, "RECLAIMED", func(*Obj) {})
	}},
	{"a reclaimed object comes back", "versions", "comes back", func(e *Event) bool {
		e.T0, e.T1 = e.T0+600*second, e.T1+600*second
		return len(e.Objs) > 100 && hasState(e, "PRESENT", func(*Obj) {})
	}},
	{"a fresh snapshot is refused", "read", "snapshot stays", func(e *Event) bool {
		e.Err = "SNAPSHOT_TOO_OLD"
		return e.At != nil && Micros(*e.At) > e.T0-2*second
	}},
	{"a refused commit is stored", "commit", "nothing is stored but", func(e *Event) bool { e.Err, e.TID = "CONFLICT", 0; return len(e.Objs) == 1 }},
	{"a lost update", "commit", "had the version", func(e *Event) bool { return each(e.Checks, func(o *Obj) { o.Version++ }) }},
	{"a repeat commits again", "repeat", "late repeat", func(e *Event) bool { e.TID++; return true }},
	{"the feed skips a commit", "changes", "each commit once", func(e *Event) bool {
		e.Changes = e.Changes[min(1, len(e.Changes)):]
		return len(e.Changes) > 0
	}},
	{"the root is a false referrer", "referrers", "each referrer refers", func(e *Event) bool { e.IDs = append([]U{0}, e.IDs...); return e.At != nil }},
	{"referrers are missing", "referrers", "no referrer is missing", func(e *Event) bool { many := len(e.IDs) > 50; e.IDs = nil; return many }},
	{"explain calls a live object detached", "explain", "DETACHED was so", func(e *Event) bool {
		was := e.Explain.Fate
		e.Explain.Fate = "DETACHED"
		return was == "REACHABLE" && len(e.Explain.Path) == 2
	}},
	{"an audit miscounts", "audit", "an audit counts", func(e *Event) bool { e.Audit.Reachable++; return true }},
	{"objects are counted twice", "status", "totals never fall", func(e *Event) bool { e.Status.ObjectsReclaimed += 1 << 30; return true }},
	{"an old body stays in a file", "scan", "only current bodies", func(e *Event) bool { e.Objs[0].Nonce++; return e.What == "final" }},

	{"a late abort denies a commit", "", "prepare: a late finish", func(e *Event) bool { was := e.TID; e.TID = 0; return was != 0 }},
	{"the status hides a transaction", "", "prepare: the status lists what", func(e *Event) bool { e.Status.Prepared = nil; return true }},
	{"the status shows an ended one", "", "prepare: the status lists nothing", func(e *Event) bool { return later(e, 40*second) }},
	{"finish and abort both win", "", "prepare: all steps agree", func(e *Event) bool {
		return e.Err == "" && hasStep(e, "abort", func(s *Step) { s.TID = 0 })
	}},
	{"an election loses a transaction", "", "prepare: nothing is refused after", func(e *Event) bool {
		return hasStep(e, "finish", func(s *Step) { s.Err = "CONFLICT" })
	}},
	{"a lease ends early", "commit", "prepare: only an abort or", func(e *Event) bool {
		return len(e.Steps) == 2 && e.T1-e.T0 < e.Steps[0].Lease*milli/2 && hasStep(e, "finish", func(s *Step) { s.Err, s.TID = "EXPIRED", 0 })
	}},
	{"a lease never ends", "", "prepare: a lease runs out", func(e *Event) bool { e.Err, e.TID = "", U(e.T1); return true }},
	{"a conflict shows another version", "", "prepare: conflicts show", func(e *Event) bool {
		return len(e.Steps[0].Conflicts) > 0 && hasStep(e, "prepare", func(s *Step) { s.Conflicts[0].Version-- })
	}},
	{"a prepare shows before its finish", "", "prepare: the TID is given", func(e *Event) bool {
		return len(e.Steps) == 2 && hasStep(e, "finish", func(s *Step) { s.T0 = s.T1 + second })
	}},
	{"a commit passes a lock", "", "prepare: nobody else writes", func(e *Event) bool { // the vote came before the version that it replaced
		at := slices.IndexFunc(e.Objs, func(o Obj) bool { return o.Version != 0 })
		return at >= 0 && len(e.Steps) == 2 && hasStep(e, "prepare", func(s *Step) { s.T1 = Micros(e.Objs[at].Version) - 10*milli })
	}},
	{"a stale write gets a vote", "", "prepare: a vote is given", func(e *Event) bool { return e.Err != "" && each(e.Checks, func(o *Obj) { o.Version++ }) }},
	{"what is prepared is reclaimed", "", "prepare: nothing that it names", func(e *Event) bool { // it stayed prepared for 5 minutes
		return e.Err == "EXPIRED" && len(e.Steps) == 2 && e.T1-e.T0 > second && len(e.Objs) > 0 && e.Objs[0].Size == markSize && e.Objs[0].Version == 0 &&
			hasStep(e, "abort", func(s *Step) { s.T0 += 300 * second }) && hasStep(e, "prepare", func(s *Step) { s.Lease = 300_000 })
	}},
	{"a repeat stages another part", "", "parts: a repeated stage", func(e *Event) bool {
		e.Steps[0].Part++
		return e.Steps[0].Err == "" && e.Steps[1].Part == e.Steps[0].Part-1
	}},
	{"a replaced staged write is stored", "", "parts: an object is", otherBodies},
	{"edits conflict", "commit", "edit: an edit conflicts", func(e *Event) bool {
		return len(e.Objs) == 1 && e.Objs[0].Edit && each(e.Objs, func(o *Obj) { e.Err, e.TID, e.AtFault = "CONFLICT", 0, []U{o.ID} })
	}},
	{"an edit is made twice", "", "edit: an edit is made once", longerLists},
	{"a fetch gives other bodies", "", "fetch: objects and referents", otherBodies},
	{"a good history is refused", "", "fetch: a TID with its history", func(e *Event) bool {
		e.Err = "SNAPSHOT_TOO_OLD"
		return Micros(*e.At) > e.T1-2*second
	}},
	{"a referent comes twice", "", "fetch: referents are", func(e *Event) bool { e.Objs = append(e.Objs, e.Objs[len(e.Objs)-1]); return true }},
	{"too many referents", "", "fetch: referents keep", func(e *Event) bool { e.Fetch.Referents = 1; return len(e.Objs) > len(e.Fetch.IDs)+1 }},
	{"the feed lacks edits and finishes", "", "feed: edits", func(e *Event) bool { e.Changes = nil; return true }},
	{"a first page is refused", "list-commits", "lists: a page inside", func(e *Event) bool { e.Err = "SNAPSHOT_TOO_OLD"; return *e.At == 0 }},
	{"a stale list", "", "lists: a page has every", func(e *Event) bool { e.TID -= U(300 * second); return true }},
	{"other metadata", "", "lists: commits come once", func(e *Event) bool { return each(e.Listed, func(it *Listed) { it.Metadata = []byte("x") }) }},
	{"the list of commits ends early", "list-commits", "lists: commits reach", func(e *Event) bool { e.Listed = nil; return *e.At == 0 && Micros(e.TID) > e.T1-second }},
	{"a version has another end", "", "lists: versions come once", func(e *Event) bool { return each(e.Listed, func(it *Listed) { it.ReplacedAt++ }) }},
	{"a store lacks old versions", "list-versions", "lists: versions reach", func(e *Event) bool {
		many := len(e.Listed) > 2
		e.Listed = e.Listed[:min(1, len(e.Listed))]
		return many
	}},
	{"a version that has gone is listed", "", "lists: only versions", func(e *Event) bool { e.IDs[0] = e.TID; return true }},
	{"one copy has a wrong list", "", "copies: each store alone", longerLists},
	{"copies differ", "", "copies: all stores give", otherBodies},
	{"a store never catches up", "fault", "stores catch up", func(e *Event) bool { e.What = "never caught up"; return true }},
	{"an undo leaves the new body", "", "undo: an object has", otherBodies},
	{"an undo overwrites a later commit", "undo", "undo: overwrites nothing", func(e *Event) bool { // it was made much later
		e.TID += U(900 * second)
		return e.What == "" && len(e.IDs) > 0
	}},
	{"half an undo", "", "undo: writes just", func(e *Event) bool { e.IDs = e.IDs[min(1, len(e.IDs)):]; return len(e.IDs) > 0 && e.What == "" }},
	{"a repeat undoes again", "", "undo: a ticket", func(e *Event) bool { e.Attempts[1].TID++; return true }},
	{"an undo of links does nothing", "undo", "undo: writes nothing only", func(e *Event) bool { had := len(e.IDs); e.IDs = nil; return had > 0 && e.What == "links" }},
	{"a false conflict of an undo", "undo", "undo: a CONFLICT has its cause$", func(e *Event) bool { e.Err = "CONFLICT"; return e.What == "" }},
	{"a false conflict over a made undo", "undo", "undo: a CONFLICT has its cause$", func(e *Event) bool { // it names what the undo wrote
		e.Err, e.AtFault = "CONFLICT", e.IDs
		return len(e.IDs) > 0
	}},
	{"an undo detaches later work", "undo:CONFLICT", "undo: detaches no work", func(e *Event) bool { return madeAfterAll(e, "", "would leave detached") }},
	{"an undo reverts a later deletion", "undo:CONFLICT", "undo: puts back no link", func(e *Event) bool { return madeAfterAll(e, "links", "deleted or moved") }},
	{"an undo scrambles a list", "", "undo: an object has", func(e *Event) bool {
		return each(e.Objs, func(o *Obj) { slices.Reverse(o.Refs) }) && len(e.Objs) == 1 && len(e.Objs[0].Refs) > 3
	}},
	{"an edit needs no date", "", "edit: edits with no write", func(e *Event) bool { e.Err = ""; return true }},
	{"a fresh outcome is forgotten", "commit", "no outcome is forgotten", func(e *Event) bool { e.Forgotten = true; return true }},
	{"a fresh commit cannot be undone", "", "undo: works for a window", tooOld},
	{"a pause lets the versions go", "", "undo: a pause keeps", tooOld},
	{"a question lets the versions go", "", "undo: a question keeps", tooOld},
	{"a large detach goes unapproved", "approve-sweep", "limit: no orphan", func(e *Event) bool { return later(e, 900*second) }},
	{"the reachable are miscounted", "", "reachableObjects is exact at", func(e *Event) bool { e.Status.ReachableObjects++; return true }},
	{"the count of the reachable drifts", "", "in the end reachableObjects", func(e *Event) bool { e.Status.ReachableObjects++; return true }},
	{"a detach is counted twice", "", "limit: a detach counts no more", func(e *Event) bool { return each(e.Status.Detaches, func(d *Detach) { d.Objects *= 2 }) }},
	{"a detach is not counted", "", "limit: a detach counts all", func(e *Event) bool { return each(e.Status.Detaches, func(d *Detach) { d.Objects = 0 }) }},
	{"a share has the wrong base", "", "limit: reachableBefore", func(e *Event) bool { return each(e.Status.Detaches, func(d *Detach) { d.ReachableBefore++ }) }},
	{"a small commit awaits approval", "status", "limit: only a commit", func(e *Event) bool {
		e.Status.Sweeps = append(e.Status.Sweeps, Sweep{ID: e.Status.Tid, AwaitsApproval: true})
		return true
	}},
	{"the question is hidden", "", "limit: the status shows", func(e *Event) bool { e.Status.Sweeps = nil; return true }},
	{"metadata stays in a file", "scan", "metadata: in the end", func(e *Event) bool { e.Objs[0].ID = metadataID; return e.What == "final" }},

	{"a gateway's memory is stale", "", "hot: what gateways", func(e *Event) bool { return hasState(e, "PRESENT", func(o *Obj) { o.Version-- }) }},
	{"an editor is shut out", "", "tokens: an editor's", func(e *Event) bool { e.Attempts = append(e.Attempts, Call{Err: "UNAUTHENTICATED"}); return true }},
	{"a valid token is refused", "", "tokens: a valid token", func(e *Event) bool { e.Err = "UNAUTHENTICATED"; return true }},
	{"a revoked token works", "", "tokens: one that has ended", func(e *Event) bool { e.Err = ""; return true }},
	{"a role opens too much", "probe:FORBIDDEN", "tokens: a role", func(e *Event) bool { e.Err = ""; return true }},
	{"tokens are suspended", "", "tokens: the list", func(e *Event) bool { return each(e.Tokens, func(it *Token) { it.Suspended = true }) }},
	{"a stale log", "", "log: it ends after", func(e *Event) bool { e.Page.Tid -= U(300 * second); return true }},
	{"the log is out of order", "", "log: a page is newest", func(e *Event) bool { slices.Reverse(e.Page.Entries); return len(e.Page.Entries) > 1 }},
	{"the log skips commits", "log", "log: a page has each", func(e *Event) bool { many := len(e.Page.Entries) > 5; e.Page.Entries = nil; return many }},
	{"the log blames another", "log", "log: an entry has its commit's token", inLog(func(it *LogEntry) { it.Author = "eve" })},
	{"the log has other bytes", "log", "log: an entry has its commit's writes", inLog(func(it *LogEntry) { it.Bytes++ })},
	{"the log hides drops", "log", "log: an entry has its commit's drops", inLog(func(it *LogEntry) { it.Dropped = 0 })},
	{"a note outlives its window", "", "log: a note is erased", inLog(func(it *LogEntry) { it.Note = "x" })},
	{"an order has another token", "", "log: each order", func(e *Event) bool { e.Author = "eve"; return true }},
	{"a refused order acts", "add-token", "log: no order is there", func(e *Event) bool { e.Err = "INVALID"; return true }},
	{"relink-commit links a stranger", "", "relink-commit: it links only", func(e *Event) bool { e.Objs[0].Refs = append(e.Objs[0].Refs, 0); return true }},
	{"relink-commit leaves orphans", "", "relink-commit: all that waited under the commit is reachable$", func(e *Event) bool { e.Objs[0].Refs = nil; return true }},
	{"relink-commit finds nothing", "relink-commit", "relink-commit: INVALID only if nothing waits$", func(e *Event) bool { // it was refused just before it was made
		e.Err, e.T1, e.Objs[0].Refs = "INVALID", e.T0, nil
		return true
	}},
	{"relink-commit hides its commit", "relink-commit", "relink-commit: a refusal says", func(e *Event) bool { e.Err = "INVALID"; return true }},
	{"a repeat relinks again", "", "relink-commit: a ticket", func(e *Event) bool { e.Attempts[1].TID++; return true }},
	{"a plan writes less", "", "plan-undo: an undo at", func(e *Event) bool { had := len(e.IDs); e.IDs = nil; return had > 0 }},
	{"a plan passes over a conflict", "plan-undo:CONFLICT", "plan-undo: an undo at", func(e *Event) bool { e.Err, e.IDs = "", e.AtFault; return true }},
	{"an undo skips too much", "undo", "undo: it skips only", func(e *Event) bool { e.Skipped = e.IDs; return len(e.IDs) > 0 }},
	{"an undo hides what it left out", "", "undo: what it leaves out", func(e *Event) bool { e.Skipped, e.Gone = nil, nil; return true }},
	{"inBoth names a parent", "undo", "undo: inBoth has only", func(e *Event) bool { e.InBoth = e.IDs; return len(e.IDs) > 0 }},
	{"inBoth is empty", "", "undo: inBoth has all", func(e *Event) bool { e.InBoth = nil; return true }},
	{"an undo has another note", "list-commits", "lists: commits come once", func(e *Event) bool {
		at := slices.IndexFunc(e.Listed, func(it Listed) bool { return strings.HasPrefix(string(it.Metadata), "undo") })
		return at >= 0 && each(e.Listed[at:at+1], func(it *Listed) { it.Metadata[5]++ })
	}},
	{"keep does nothing", "keep", "keep: a named orphan stays for another window$", func(e *Event) bool { // it was answered just as the window ended
		e.T0 += 30 * second
		return true
	}},
	{"an approval would take more", "", "plan-approval: the lower", func(e *Event) bool { e.Plan.LeastObjects, e.Plan.MostObjects = 1<<30, 1<<30; return true }},
	{"an approval would take nothing", "", "plan-approval: the upper", func(e *Event) bool { e.Plan.MostObjects = 0; return true }},
	{"a complete preview is empty", "", "a complete preview", func(e *Event) bool { e.Preview.Subtrees = nil; return true }},
	{"a preview blames another", "", "a row has its commit's token", func(e *Event) bool {
		e.Preview.Subtrees[0].Author = "eve"
		return true
	}},
	{"a search is not narrowed", "", "a search gives only", func(e *Event) bool { e.Query.Author = "eve"; return true }},
	{"explain blames another", "", "explain has the commit's token", func(e *Event) bool { e.Explain.Author = "eve"; return true }},
	{"a due time is too late", "", "a previewed top does not go", func(e *Event) bool { e.T0 += 60 * second; return true }},
	{"a row counts too many", "", "a row has no more", func(e *Event) bool { e.Preview.Subtrees[0].Objects += 1 << 20; return true }},
	{"explain names a later commit", "", "the named commit left it", func(e *Event) bool {
		differs := e.Explain.DetachedBy != e.Explain.LastUse
		e.Explain.DetachedBy = e.Explain.LastUse
		return differs
	}},
	{"the live bytes drift", "", "in the end the bodies' bytes", func(e *Event) bool { e.Status.Bodies.Live++; return true }},
	{"a member comes back", "", "members: a finished change", func(e *Event) bool { e.Status.Ledgers = e.Status.Ledgers[1:]; return true }},
	{"repair-after is forgotten", "", "members: the status shows", func(e *Event) bool { e.Status.RepairAfterMs++; return true }},
	{"maintenance is ignored", "", "members: a node under", func(e *Event) bool { e.Status.Nodes = nil; return true }},
	{"healthy without a node", "", "not healthy while", func(e *Event) bool { e.Status.Healthy = true; return true }},
	{"healthy, and the node is not shown", "", "not healthy while", func(e *Event) bool {
		e.Status.Healthy, e.Status.Nodes = true, slices.DeleteFunc(e.Status.Nodes, func(n NodeStatus) bool { return !n.Up })
		return true
	}},
}

func inLog(change func(*LogEntry)) func(*Event) bool {
	return func(e *Event) bool { return each(e.Page.Entries, change) }
}

// names says whether a lie is meant for that rule. A dollar sign stands for the end of its name.
func (lie Lie) names(rule string) bool { return strings.Contains(rule+"$", lie.rule) }

func later(e *Event, by Micros) bool { e.T0, e.T1 = e.T0+by, e.T1+by; return true }

// madeAfterAll turns a refused undo into one that was made.
func madeAfterAll(e *Event, what, refusal string) bool {
	e.Err, e.TID, e.IDs = "", U(e.T1), e.AtFault
	return e.What == what && strings.Contains(e.Message, refusal)
}

func tooOld(e *Event) bool { e.Err = "SNAPSHOT_TOO_OLD"; return true }

func each[T any](all []T, change func(*T)) bool {
	for i := range all {
		change(&all[i])
	}
	return len(all) > 0
}

func otherBodies(e *Event) bool {
	return e.Kind != "versions" && each(e.Objs, func(o *Obj) { o.Nonce++ })
}

func longerLists(e *Event) bool { return each(e.Objs, func(o *Obj) { o.Refs = append(o.Refs, o.ID) }) }

func hasStep(e *Event, path string, change func(*Step)) bool {
	at := slices.IndexFunc(e.Steps, func(s Step) bool { return s.Path == path && s.Err == "" })
	return at >= 0 && each(e.Steps[at:at+1], change)
}

// try plants a lie in a copy of the record, and gives the rule that caught it. Some lies are true by chance, so it has a few tries.
func (lie Lie) try(events []*Event, truth *Checker) (planted int, caught string) {
	var rule *Rule
	for name, it := range truth.rules {
		if lie.names(name) {
			rule = it
		}
	}
	hosts := slices.Concat(events[len(events)/2:], events[:len(events)/2])
	if hosts = slices.DeleteFunc(hosts, func(e *Event) bool { return e.Kind+":"+e.Err != lie.kind && (e.Kind != lie.kind || e.Err != "") }); lie.kind == "" && rule != nil {
		hosts = rule.witnesses
	}
	if lie.kind != "" && strings.HasPrefix(lie.rule, "limit:") && truth.rebuiltBlind(never) {
		hosts = nil // after such a rebuild, these rules excuse any approval and any question
	}
	for i := 0; i < len(hosts) && planted < 8; i++ {
		e := new(Event)
		if must(0, json.Unmarshal(must(json.Marshal(hosts[i])), e)); !lie.plant(e) {
			continue
		}
		changed := slices.Clone(events)
		changed[slices.Index(events, hosts[i])], planted, i = e, planted+1, i+len(hosts)/16
		for name, now := range check(changed, rule).rules {
			if before := truth.rules[name]; lie.names(name) && now.broken > 0 && (before == nil || now.broken > before.broken) {
				return planted, name
			}
		}
	}
	return planted, ""
}

// catchesLies shows that the checker can fail: each lie must break its rule more often than the true record does.
// A lie for which the record has no place is shown, and fails no run.
func catchesLies(events []*Event, truth *Checker, matching string) bool {
	var missed atomic.Bool
	var all sync.WaitGroup
	room, chosen := make(chan bool, 3), regexp.MustCompile(matching)
	for _, lie := range lies {
		if !chosen.MatchString(lie.rule) {
			continue
		}
		room <- true
		all.Add(1)
		go func() {
			defer func() { <-room; all.Done() }()
			planted, caught := lie.try(events, truth)
			verdict := "caught by: " + caught
			if planted == 0 {
				verdict = "NO PLACE in this record"
			} else if caught == "" {
				verdict = "NOT CAUGHT"
				missed.Store(true)
			}
			fmt.Printf("lie: %-38s %s\n", lie.what, verdict)
		}()
	}
	all.Wait()
	return !missed.Load()
}
