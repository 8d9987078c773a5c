package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Transaction is a commit in two steps, while it is being made.
type Transaction struct {
	*Client
	event *Event
	lock  sync.Mutex
}

// step repeats one call until it is answered, and notes every attempt.
func (t *Transaction) step(s Step, request fields) Step {
	for start := now(); ; {
		var reply struct {
			Point
			Part      U
			LeaseMs   int64
			Conflicts []Stored
		}
		s.Call = t.as(t.event.Author).call(t.anyGateway(), s.Path, request, &reply, pick([]Micros{2 * second, 6 * second})+Micros(len(t.event.Objs))*milli)
		s.TID, s.history, s.Lease, s.Part, s.Conflicts = reply.TID, reply.History, reply.LeaseMs, reply.Part, asObjs(reply.Conflicts)
		t.lock.Lock()
		t.event.Steps = append(t.event.Steps, s)
		t.lock.Unlock()
		if !s.open() || now() > start+400*second {
			return s
		}
	}
}

// end sends finish or abort. An abort that took effect is given as EXPIRED.
func (t *Transaction) end(path string) Call {
	call := t.step(Step{Path: path}, fields{"requestId": t.event.Name}).Call
	if call.Err == "" && call.TID == 0 {
		call.Err = "EXPIRED"
	}
	return call
}

// stage sends some of the writes and checks as parts. It also stages what must never show: a part that
// is not named, and writes whose place the prepare takes.
func (t *Transaction) stage(lease int64) (parts []U, writes, checks []Obj, last Step) {
	e := t.event
	count := 1 + rand.IntN(pick([]int{4, 4, min(len(e.Objs)+2, 120)})) + len(e.Objs)/writesInAPart
	own := min(0.1, 1000/float64(len(e.Objs)+1))
	shares := make([]struct{ writes, checks []Obj }, count+1)
	for _, o := range e.Objs {
		share := &shares[rand.IntN(count)]
		decoy := Obj{ID: o.ID, Version: o.Version, Nonce: o.Nonce + 1, Size: markSize}
		switch {
		case o.Edit || chance(own):
			writes = append(writes, o)
		case chance(own):
			writes, share.writes = append(writes, o), append(share.writes, decoy)
		default:
			if share.writes = append(share.writes, o); chance(own / 2) {
				shares[count].writes = append(shares[count].writes, decoy)
			}
		}
	}
	if checks = e.Checks; chance(0.7) {
		for _, check := range checks {
			share := &shares[rand.IntN(count)]
			share.checks = append(share.checks, check)
		}
		checks = nil
	}
	for i, share := range shares {
		request := content(e.Name, share.writes, share.checks)
		request["leaseMs"] = lease
		for again := len(share.writes)+len(share.checks) > 0; again; again = chance(0.2) {
			if last = t.step(Step{Path: "stage", Number: i, Asked: lease}, request); last.Err != "" {
				return
			}
			if i < count && !slices.Contains(parts, last.Part) {
				parts = append(parts, last.Part)
			}
		}
	}
	return
}

// inTwoSteps prepares a commit, perhaps in parts, waits for `hold`, and ends it in one of all the ways.
func (c *Client) inTwoSteps(e *Event, hold Micros) *Event {
	t, start := &Transaction{Client: c, event: e}, now()
	var racing sync.WaitGroup
	race := func(path string, within Micros) {
		racing.Add(1)
		go func() { defer racing.Done(); sleep(between(0, within)); t.end(path) }()
	}
	if chance(0.04) {
		race("abort", 60*milli)
	}
	call := t.run(hold, race)
	racing.Wait()
	e.Call = call
	e.T0 = start
	if c.ended(e); chance(0.1) {
		time.AfterFunc(time.Duration(between(0, pick([]Micros{second, 90 * second})))*time.Microsecond, func() {
			late := &Transaction{Client: c, event: &Event{Kind: "late-end", Name: e.Name, Author: e.Author}}
			late.event.Call = late.end(pick([]string{"finish", "abort"}))
			c.record.add(late.event)
		})
	}
	return e
}

func (t *Transaction) run(hold Micros, race func(string, Micros)) Call {
	e, lease := t.event, pick([]int64{3000, 10000, 30000})+hold/milli
	if len(e.Objs) > mostInOneCommit {
		lease = 60000
	} else if chance(0.04) { // the finish comes as the lease ends, or well after
		lease = between(100, 600)
		hold = lease*milli + pick([]Micros{between(-100*milli, 200*milli), 3 * second})
	}
	writes, checks, parts := e.Objs, e.Checks, []U(nil)
	if len(writes) > mostInOneCommit || chance(0.3) || len(writes) > 1000 && chance(0.7) {
		var last Step
		if parts, writes, checks, last = t.stage(lease); last.Err != "" {
			t.end("abort")
			return last.Call
		}
	}
	keepLocks := chance(0.4)
	prepare := func() Step {
		request := whole(e, writes, checks)
		request["leaseMs"], request["parts"], request["keepLocks"] = lease, parts, keepLocks
		return t.step(Step{Path: "prepare", Asked: lease}, request)
	}
	vote := prepare()
	for round := 0; len(vote.Conflicts) > 0; round++ {
		if round == 3 || chance(0.2) || slices.ContainsFunc(vote.Conflicts, func(o Obj) bool { return o.State != "PRESENT" || o.ID == 0 }) {
			return t.end("abort")
		}
		for _, found := range vote.Conflicts {
			writes, checks = resolve(e.Objs, writes, found), resolve(e.Checks, checks, found)
		}
		vote = prepare()
	}
	if vote.Lease == 0 {
		if parts != nil || keepLocks {
			t.end("abort")
		}
		return vote.Call
	}
	if sleep(hold / 2); chance(0.1) {
		prepare()
	}
	sleep(hold / 2)
	switch roll := rand.IntN(100); {
	case roll < 10 || hold > second && roll < 40:
		return t.end("abort")
	case roll < 25:
		race(pick([]string{"abort", "abort", "finish"}), 3*milli)
		sleep(between(0, 3*milli))
	case roll < 35 && parts == nil:
		return t.step(Step{Path: "commit"}, whole(e, writes, checks)).Call
	}
	return t.end("finish")
}

// resolve gives the version that was found to the transaction's write or check, and has the prepare itself send that.
func resolve(all, sent []Obj, found Obj) []Obj {
	same := func(o Obj) bool { return o.ID == found.ID }
	at := slices.IndexFunc(all, same)
	if at < 0 || all[at].Edit {
		return sent
	}
	sent = slices.DeleteFunc(slices.Clone(sent), same)
	for i := range all { // one check takes the place of all that were staged for its object
		if same(all[i]) {
			all[i].Version = found.Version
		}
	}
	return append(sent, all[at])
}

// prepareAcross names an orphan in a transaction that stays prepared while the orphan's window ends.
func (l *Load) prepareAcross(id U) {
	o, fresh := l.get(id), Obj{ID: l.newID(), Nonce: rand.Uint32(), Size: markSize}
	writes, checks := []Obj{fresh}, []Obj(nil)
	shared := id == 0 || id == l.hub || slices.Contains(slices.Concat(l.homes, l.wide, l.busy, []U{l.hot}), id)
	switch roll := rand.IntN(8); {
	case roll < 5 || shared:
		writes[0].Refs = []U{id}
	case roll < 6:
		checks = []Obj{{ID: id, Version: o.Version}}
	case roll < 7:
		writes = append(writes, Obj{ID: id, Version: o.Version, Nonce: rand.Uint32(), Size: markSize})
	default:
		writes = append(writes, Obj{ID: id, Edit: true, Drop: o.Refs[:min(1, len(o.Refs))]})
	}
	family := []U{id, l.below(id, 1), l.below(id, 2)}
	hold := between(second, 3*second)
	l.at(now()+hold-200*milli, func() { l.read("versions", family, 0, "") })
	if e := l.inTwoSteps(l.newCommit(writes, checks), hold); e.Err == "" {
		l.learn(writes, e.TID)
	}
}
