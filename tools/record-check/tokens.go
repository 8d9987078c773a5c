package main

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

var (
	editors   = []string{"application", "web-1", "web-2", "web-3", "web-4"}
	operators = []string{"operator", "anna", "bert"}
	// Each role opens the call at its place, and those before it.
	tokenRoles = []string{"monitoring", "reader", "application", "operator"}
	roleCalls  = []string{"status", "read", "ids", "list-holds"}
)

type Token struct {
	Name, Role                      string
	ExpiresAtMs, AddedAt, RevokedAt U    `json:",omitempty"`
	Expired, Suspended              bool `json:",omitempty"`
}

// LogQuery is what a call of log asked for, and LogPage what it got.
type LogQuery struct {
	Since    U      `json:"since"`
	Before   U      `json:"before"`
	Limit    int    `json:"limit"`
	Author   string `json:"author,omitempty"`
	Detaches bool   `json:"detaches,omitempty"`
	Parent   *U     `json:"parent,omitempty"`
}

type LogPage struct {
	Entries         []LogEntry
	NextBefore, Tid U
}

type LogEntry struct {
	Tid                  U
	Author, Action, Note string `json:",omitempty"`
	Writes, Dropped      int    `json:",omitempty"`
	Bytes                U      `json:",omitempty"`
	Parents              []U    `json:",omitempty"`
}

func (c *Client) addToken(name, role string, expiresAtMs int64) (text string, e *Event) {
	text = fmt.Sprintf("wnt_%016x%016x", rand.Uint64(), rand.Uint64())
	token := fields{"name": name, "role": role, "sha256": fmt.Sprintf("%x", sha256.Sum256([]byte(text))), "expiresAtMs": expiresAtMs}
	return text, c.order(&Event{Kind: "add-token", Name: name, What: role, N: expiresAtMs}, fields{"token": token})
}

// nameEveryone gives editors and operators their tokens, before the load starts.
func (c *Client) nameEveryone() {
	named := map[string]string{}
	for _, name := range editors[1:] {
		named[name], _ = c.addToken(name, "application", 0)
	}
	for _, name := range operators[1:] {
		named[name], _ = c.addToken(name, "operator", 0)
	}
	for name, text := range named {
		for g := range c.urls {
			for (Caller{c, text}).call(g, "status", nil, new(Status), 5*second).Err != "" {
				sleep(200 * milli)
			}
		}
		c.tokens[name] = text
	}
}

// tokenLife adds a token, tries it on every gateway, and goes on trying after it is revoked or has expired.
func (l *Load) tokenLife() {
	name, role, life := fmt.Sprintf("passing-%06x", rand.IntN(1<<24)), pick(tokenRoles), between(3*second, 12*second)
	expires := pick([]int64{0, (now() + life + 5*second) / milli})
	text, added := l.addToken(name, role, expires)
	if added.Err != "" {
		return
	}
	var all sync.WaitGroup
	try := func(span Micros) {
		for g := range l.urls {
			all.Add(1)
			go func() {
				defer all.Done()
				for end := now() + span; now() < end && l.rest(between(0, 300*milli)); {
					e := &Event{Kind: "probe", Name: name, What: pick(roleCalls)}
					request := map[string]any{"read": fields{}, "ids": fields{"count": 1}, "list-holds": fields{}}[e.What]
					e.Call = Caller{l.Client, text}.call(g, e.What, request, new(struct{}), 3*second)
					l.record.add(e)
				}
			}()
		}
		all.Wait()
	}
	if try(life); expires == 0 {
		l.order(&Event{Kind: "revoke-token", Name: name}, fields{"name": name})
	}
	try(14 * second)
	var reply struct{ Tokens []Token }
	call := l.call(l.anyGateway(), "list-tokens", fields{}, &reply, 3*second)
	l.record.add(&Event{Kind: "list-tokens", Call: call, Tokens: reply.Tokens})
}

func (c *Client) log(query LogQuery, what string) *Event {
	e := &Event{Kind: "log", What: what, Query: &query, Page: new(LogPage)}
	e.Call = c.call(c.anyGateway(), "log", query, e.Page, 4*second)
	for i, entry := range e.Page.Entries {
		if len(entry.Note) > noteSize && entry.Note[:len(bodyMark)] == bodyMark {
			e.Page.Entries[i].Note = entry.Note[:noteSize]
		}
	}
	c.record.add(e)
	return e
}

// noteSize is the part of a commit's metadata that is text.
const noteSize = markSize - 4

// followLog reads the whole log as the manual says to follow it, and gives the next `since`.
func (c *Client) followLog(since U) U {
	query, end := LogQuery{Since: since, Limit: 1000}, U(0)
	for {
		e := c.log(query, "follow")
		if e.open() {
			continue
		}
		if end == 0 {
			end = e.Page.Tid
		}
		if query.Before = e.Page.NextBefore; query.Before == 0 {
			return max(since, end)
		}
	}
}

// searchLog asks for one page, of any age, perhaps narrowed.
func (l *Load) searchLog() {
	query := LogQuery{Since: l.points.near(0).TID, Limit: pick([]int{1, 20, 300}), Author: pick([]string{"", "", pick(editors), pick(operators)}), Detaches: chance(0.3)}
	if chance(0.7) {
		query.Before = U(between(began, now()))
	}
	if parent := pick([]U{l.any(&l.touched), pick(l.homes), pick(l.busy)}); chance(0.3) {
		query.Parent = &parent
	}
	query.Since = max(query.Since, U(now()-540*second))
	l.log(query, "")
}

func (c *Checker) checkTokens() {
	added, revoked := map[string]*Event{}, map[string]*Event{}
	for _, e := range c.of["add-token"] {
		added[e.Name] = e
	}
	for _, e := range c.of["revoke-token"] {
		revoked[e.Name] = e
	}
	for _, e := range c.of["commit"] {
		c.expect("K9 tokens: an editor's token is never called wrong", !slices.ContainsFunc(e.Attempts, Call.turnedAway) &&
			!slices.ContainsFunc(e.Steps, Step.turnedAway), e, nil)
	}
	type sight struct {
		name    string
		gateway int
	}
	taken := map[sight]bool{} // the probes of one token on one gateway come one after another
	for _, e := range c.of["probe"] {
		if e.Err == "UNAVAILABLE" {
			continue
		}
		add, ends, ended := added[e.Name], never-10*second, never-10*second
		if add.N != 0 {
			ends, ended = add.N*milli, add.N*milli
		} else if r := revoked[e.Name]; r != nil {
			ends, ended = r.T0, r.T1
		}
		calm := !c.faultNear(e.T0-15*second, e.T1)
		if e.Err == "UNAUTHENTICATED" {
			// A gateway dates the leader's time from its question, so it may see an expiry early.
			if early := map[bool]Micros{true: 5 * second}[add.N != 0]; e.T1 < ends-early && (taken[sight{e.Name, e.Gateway}] || calm && e.T0 > add.T1+5*second) {
				c.expect("K9 tokens: a valid token is not called wrong", false, e, nil)
			}
			if calm && e.T1 < ends-second {
				c.expect(lead+"K9 tokens: one is taken within a second (a timing)", e.T0 < add.T1+second, e, nil)
			}
			if e.T0 > ended+5*second {
				c.expect("K9 tokens: one that has ended is refused within 5 s", true, e, nil)
			}
			continue
		}
		taken[sight{e.Name, e.Gateway}] = true
		c.expect("K9 tokens: a valid token is not called wrong", true, e, nil)
		c.expect("K1 tokens: a role opens just its calls", (e.Err == "FORBIDDEN") == (slices.Index(roleCalls, e.What) > slices.Index(tokenRoles, add.What)), e, nil)
		if e.T0 > ended+5*second {
			c.expect("K9 tokens: one that has ended is refused within 5 s", false, e, nil)
		}
		if calm && e.T0 > ended {
			c.expect(lead+"K9 tokens: one is refused within a second (a timing)", e.T0 < ended+second, e, nil)
		}
	}
	for _, e := range c.of["list-tokens"] {
		for name, add := range added {
			if e.Err != "" || add.Err != "" || add.T1 > e.T0 {
				continue
			}
			at, r := slices.IndexFunc(e.Tokens, func(it Token) bool { return it.Name == name }), revoked[name]
			good := at >= 0 && e.Tokens[at].Role == add.What && int64(e.Tokens[at].ExpiresAtMs) == add.N && !e.Tokens[at].Suspended
			if good && (r == nil || r.T0 > e.T1 || r.T1 < e.T0) {
				good = (e.Tokens[at].RevokedAt != 0) == (r != nil && r.T1 < e.T0)
			}
			c.expect("K9 K10 tokens: the list has each as it was ordered, and none suspended", good, e, tell("%s", name))
		}
	}
}

// noteOf is the metadata that a commit must show.
func noteOf(e *Event) []byte {
	switch e.Kind {
	case "undo":
		return fmt.Appendf(nil, "undo of commit %d", e.ID)
	case "relink":
		return fmt.Appendf(nil, "relink under %d", *e.At)
	case "relink-commit":
		return fmt.Appendf(nil, "relink of what commit %d detached", e.ID)
	}
	return metadata(e.Meta)
}

// namesCommit says whether an author and a note are those of a commit. The note may have gone with its window.
func (c *Checker) namesCommit(commit *Commit, author, note string, by Micros) bool {
	want := noteOf(commit.event)
	if commit.event.Kind == "commit" {
		want, note = want[:min(len(want), noteSize)], note[:min(len(note), noteSize)]
	}
	return author == commit.event.Author && (note == string(want) || note == "" && Micros(commit.tid) <= c.window.floor(by))
}

// Drops is what a commit dropped without moving it: with repeated references once, and with all.
type Drops struct {
	least, most int
	parents     []U
}

func (c *Checker) dropsOf(commit *Commit) *Drops {
	if commit.drops != nil {
		return commit.drops
	}
	d, linked, exact := new(Drops), map[U]bool{}, true
	commit.drops = d
	for _, w := range commit.writes {
		var before []U
		if old := c.objects[w.ID].at(commit.tid - 1); old != nil {
			before = old.Refs
		}
		for _, id := range without(w.Refs, before) {
			linked[id] = linked[id] || id != w.ID
		}
	}
	for _, w := range commit.writes {
		if old := c.objects[w.ID].at(commit.tid - 1); old != nil {
			if lost := without(old.Refs, w.Refs); len(lost) > 0 {
				lost = slices.DeleteFunc(lost, func(id U) bool { return linked[id] })
				d.parents, d.most, d.least, exact = append(d.parents, w.ID), d.most+len(lost), d.least+len(setOf(lost)), exact && !w.Edit
			}
		}
	}
	if exact && !commit.event.inParts() {
		d.least = d.most
	}
	return d
}

func (e *Event) inParts() bool {
	return len(e.Steps) > 0 && slices.ContainsFunc(e.Steps, func(s Step) bool { return s.Path == "stage" })
}

func (c *Checker) checkLog() {
	actions, followed, founded := map[U]LogEntry{}, Period{never, 0}, c.commits[0].tid
	for _, e := range c.of["log"] {
		if e.Err != "" {
			continue
		}
		q, page := e.Query, e.Page
		c.expect("G1 log: it ends after every acknowledged commit", page.Tid >= c.ackedBefore(e.T0), e, nil)
		top, bottom, listed := page.Tid, max(q.Since+1, page.NextBefore, founded), []LogEntry(nil)
		ordered := len(page.Entries) <= q.Limit
		for i, entry := range page.Entries {
			top = max(top, entry.Tid)
			ordered = ordered && (i == 0 || entry.Tid < page.Entries[i-1].Tid) && entry.Tid > q.Since && entry.Tid <= q.Before-1 && (q.Author == "" || q.Author == entry.Author)
			if entry.Action == "" && entry.Tid >= founded {
				listed = append(listed, entry)
			} else if entry.Action != "" && e.What == "follow" {
				actions[entry.Tid] = entry
			}
		}
		c.expect("G1 log: a page is newest first, within what was asked", ordered, e, nil)
		if e.What == "follow" && page.NextBefore == 0 {
			followed = Period{min(followed.from, Micros(q.Since)), max(followed.to, Micros(min(top, q.Before-1)))}
		}
		var want []*Commit
		for i := c.firstAfter(min(top, q.Before-1)) - 1; i >= 0 && c.commits[i].tid >= bottom; i-- {
			commit := &c.commits[i]
			if (q.Author == "" || q.Author == commit.event.Author) && (!q.Detaches || c.dropsOf(commit).most > 0) &&
				(q.Parent == nil || slices.Contains(c.dropsOf(commit).parents, *q.Parent)) {
				want = append(want, commit)
			}
		}
		c.expect("G1 log: a page has each commit that fits, once", slices.EqualFunc(want, listed, func(a *Commit, b LogEntry) bool { return a.tid == b.Tid }), nil, func() string {
			var wanted, got []U
			for _, it := range want {
				wanted = append(wanted, it.tid)
			}
			for _, it := range listed {
				got = append(got, it.Tid)
			}
			return fmt.Sprintf("at %.1f s %s lacks %.200s and has too many %.200s", c.seconds(e.T0), must(jsonOf(q)), fmt.Sprint(without(wanted, got)), fmt.Sprint(without(got, wanted)))
		})
		for _, entry := range listed {
			commit := c.commitAt(entry.Tid)
			if commit == nil {
				continue
			}
			d, size := c.dropsOf(commit), 0
			for _, w := range commit.writes {
				size += w.Size
			}
			details := func() string {
				return fmt.Sprintf("at %.1f s got %+v, want %d writes, %d bytes, drops %+v; %s", c.seconds(e.T0), entry, len(commit.writes), size, *d, c.describe(commit.event))
			}
			c.expect("G1 log: an entry has its commit's token and note", c.namesCommit(commit, entry.Author, entry.Note, e.T1), nil, details)
			c.expect("G1 log: an entry has its commit's writes and bytes", entry.Writes == len(commit.writes) && (int(entry.Bytes) == size || commit.event.inParts()), nil, details)
			c.expect("G1 log: an entry has its commit's drops and parents", entry.Dropped >= d.least && entry.Dropped <= d.most &&
				len(entry.Parents) == min(10, len(d.parents)) && len(without(entry.Parents, d.parents)) == 0, nil, details)
			if Micros(entry.Tid) < c.floorByStatus(e.T0)-5*second && len(noteOf(commit.event)) > 0 && c.undisturbed(Micros(entry.Tid), e.T1) {
				c.expect("G1 T11 log: a note is erased with the window", entry.Note == "", e, details)
			}
		}
	}
	var orders []*Event
	for _, kind := range orderKinds {
		orders = append(orders, slices.DeleteFunc(slices.Clone(c.of[kind]), func(e *Event) bool { return e.Err != "" })...)
	}
	slices.SortFunc(orders, func(a, b *Event) int { return int(int64(a.TID) - int64(b.TID)) })
	tids := slices.Sorted(func(yield func(U) bool) {
		for tid := range actions {
			yield(tid)
		}
	})
	for _, e := range orders {
		if at := slices.IndexFunc(tids, func(tid U) bool { return tid > e.TID }); followed.covers(e.T0, e.T1) {
			good := at >= 0 && Micros(tids[at]) < e.T1+20*milli && actions[tids[at]].Author == e.Author
			if c.expect("G1 log: each order is there, with its token", good, e, nil); good {
				tids = slices.Delete(tids, at, at+1)
			}
		}
	}
	for _, tid := range tids {
		if !slices.ContainsFunc(orders, func(e *Event) bool {
			return !followed.covers(e.T0, e.T1) && Period{e.T0, e.T1}.meets(Micros(tid), Micros(tid))
		}) {
			c.expect("G1 O9 log: no order is there twice, or though it was refused", false, nil, tell("%+v", actions[tid]))
		}
	}
}
