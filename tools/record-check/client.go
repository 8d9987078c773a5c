package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Client makes JSON calls and records them.
type Client struct {
	urls    []string
	tokens  map[string]string // by name
	http    *http.Client
	record  *Recorder
	shunned []atomic.Int64 // until when each gateway is mostly avoided
	newest  atomic.Uint64  // the newest acknowledged TID
	commits atomic.Int64
	alone   atomic.Pointer[string] // the only store that the gateways reach, if there is one
	points  Points
	twoStep float64 // the share of commits that are prepared first
}

type fields = map[string]any

func newClient(cluster *Cluster, record *Recorder) *Client {
	urls := cluster.Gateways
	transport := &http.Transport{MaxIdleConnsPerHost: 200}
	return &Client{urls: urls, tokens: map[string]string{"operator": cluster.Token, "application": cluster.ApplicationToken}, record: record, http: &http.Client{Transport: transport},
		shunned: make([]atomic.Int64, len(urls))}
}

func (c *Client) anyGateway() int {
	for {
		if g := rand.IntN(len(c.urls)); c.shunned[g].Load() < now() || chance(0.02) {
			return g
		}
	}
}

// Caller calls with one token.
type Caller struct {
	*Client
	token string
}

func (c *Client) as(name string) Caller { return Caller{c, c.tokens[name]} }

// anyOf gives one of the names, of which the first has a shared token.
func (c *Client) anyOf(names []string) string {
	if name := pick(names); c.tokens[name] != "" {
		return name
	}
	return names[0]
}

func (c *Client) call(gateway int, path string, request, reply any, timeout Micros) Call {
	return c.as("operator").call(gateway, path, request, reply, timeout)
}

func (c *Client) insist(path string, request, reply any, timeout Micros) Call {
	return c.as("operator").insist(path, request, reply, timeout)
}

// call makes one attempt. A failure of the connection counts as UNAVAILABLE.
func (c Caller) call(gateway int, path string, request, reply any, timeout Micros) Call {
	method, payload := "GET", []byte(nil)
	if request != nil {
		method, payload = "POST", must(json.Marshal(request))
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(timeout)*time.Microsecond)
	defer cancel()
	out := must(http.NewRequestWithContext(ctx, method, c.urls[gateway]+"/v1/"+path, bytes.NewReader(payload)))
	out.Header.Set("Authorization", "Bearer "+c.token)
	call := Call{T0: now(), Gateway: gateway}
	in, err := c.http.Do(out)
	var text []byte
	if err == nil {
		text, err = io.ReadAll(in.Body)
		in.Body.Close()
	}
	call.T1 = now()
	var failure struct {
		Error, Message string
		IDs            []U
		Forgotten      bool
	}
	switch {
	case err != nil:
		call.Err, call.Message = "UNAVAILABLE", "no reply"
		c.shunned[gateway].Store(now() + second)
	case in.StatusCode == 200 && json.Unmarshal(text, reply) == nil:
	case json.Unmarshal(text, &failure) == nil && failure.Error != "":
		call.Err, call.Message, call.AtFault, call.Forgotten = failure.Error, failure.Message, failure.IDs, failure.Forgotten
	default:
		call.Err, call.Message = "GARBLED", string(text[:min(200, len(text))])
	}
	if call.open() {
		sleep(between(20*milli, 150*milli))
	}
	return call
}

// insist repeats a call until its outcome is known. T0 is that of the first attempt.
func (c Caller) insist(path string, request, reply any, timeout Micros) Call {
	for start, repeats := now(), 0; ; repeats++ {
		if call := c.call(c.anyGateway(), path, request, reply, timeout); !call.open() || now() > start+300*second {
			call.T0, call.Repeats = start, repeats
			return call
		} else if call.turnedAway() { // the token is valid, so this breaks A4
			c.record.add(&Event{Kind: "turned-away", Name: path, Call: call})
		}
	}
}

func (c *Client) ids(count int) []U {
	var reply struct{ First U }
	call := c.insist("ids", fields{"count": count}, &reply, 3*second)
	c.record.add(&Event{Kind: "ids", Call: call, ID: reply.First, N: int64(count)})
	ids := make([]U, count)
	for i := range ids {
		ids[i] = reply.First + U(i)
	}
	return ids
}

// Stored is an object as the API gives it.
type Stored struct {
	ID, Version U
	State       string
	Refs        []U
	Data        []byte
}

func asObjs(stored []Stored) (objects []Obj) {
	for _, o := range stored {
		obj := Obj{ID: o.ID, State: o.State, Version: o.Version, Refs: o.Refs, Size: len(o.Data)}
		if obj.Size > 0 {
			_, obj.Nonce, _ = parseMark(o.Data)
			if !bytes.Equal(o.Data, body(o.ID, obj.Nonce, obj.Size)) {
				obj.Size = -1
			}
		}
		objects = append(objects, obj)
	}
	return objects
}

// ask makes one attempt at a question for the stores, and notes if only one of them can have answered.
func (c *Client) ask(e *Event, request, reply any, timeout Micros) {
	before := c.alone.Load()
	if e.Call = c.call(c.anyGateway(), e.Kind, request, reply, timeout); before != nil && before == c.alone.Load() {
		e.Copy = *before
	}
}

// read is one attempt at "read" or "versions". An `at` of 0 means the newest state.
func (c *Client) read(path string, ids []U, at U, what string) *Event {
	return c.readAt(path, ids, Point{TID: at}, what)
}

func (c *Client) readAt(path string, ids []U, at Point, what string) *Event {
	var reply struct {
		Point
		Objects []Stored
	}
	e := &Event{Kind: path, What: what}
	c.ask(e, fields{"ids": ids, "at": at.TID, "history": at.History}, &reply, 3*second+Micros(len(ids))*milli)
	if e.TID, e.Objs = reply.TID, asObjs(reply.Objects); at.TID != 0 {
		e.At = &at.TID
	} else if e.Err == "" && chance(0.1) {
		c.points.add(reply.Point)
	}
	if e.Err == "" && !slices.EqualFunc(ids, e.Objs, func(id U, o Obj) bool { return id == o.ID }) {
		e.Asked = ids
	}
	c.record.add(e)
	return e
}

// content spells writes, edits and checks as the API wants them.
func content(name string, writes, checks []Obj) fields {
	type wire struct {
		ID      U      `json:"id"`
		Version U      `json:"version,omitempty"`
		Refs    []U    `json:"refs,omitempty"`
		Data    []byte `json:"data,omitempty"`
		Add     []U    `json:"add,omitempty"`
		Drop    []U    `json:"drop,omitempty"`
	}
	var w, k, edits []wire
	for _, o := range writes {
		if o.Edit {
			edits = append(edits, wire{ID: o.ID, Add: o.Add, Drop: o.Drop})
		} else {
			w = append(w, wire{ID: o.ID, Version: o.Version, Refs: o.Refs, Data: body(o.ID, o.Nonce, o.Size)})
		}
	}
	for _, o := range checks {
		k = append(k, wire{ID: o.ID, Version: o.Version})
	}
	request := fields{"requestId": name, "writes": w, "checks": k}
	if edits != nil {
		request["edits"] = edits
	}
	return request
}

// whole is the content with the commit's metadata and its `after`.
func whole(e *Event, writes, checks []Obj) fields {
	request := content(e.Name, writes, checks)
	if request["metadata"] = metadata(e.Meta); e.At != nil {
		request["after"] = *e.At
	}
	return request
}

func commitRequest(e *Event, writes []Obj) json.RawMessage {
	return must(json.Marshal(whole(e, writes, e.Checks)))
}

func (c Caller) attemptCommit(gateway int, request json.RawMessage) Call {
	var reply Point
	call := c.call(gateway, "commit", request, &reply, pick([]Micros{2 * second, 5 * second})+Micros(len(request))*5)
	call.TID, call.history = reply.TID, reply.History
	return call
}

func (c *Client) newCommit(writes, checks []Obj) *Event {
	e := &Event{Kind: "commit", Name: fmt.Sprintf("%016x", rand.Uint64()), Objs: writes, Checks: checks, Author: c.anyOf(editors)}
	if chance(0.5) {
		e.Meta = rand.Uint32()
	}
	// A third have no date, but for edits with no write, which need one.
	if after, roll := U(c.newest.Load()), rand.IntN(3); after != 0 && roll == 0 {
		e.Name = fmt.Sprintf("after/%d/%s", after, e.Name)
	} else if after != 0 && (roll == 1 || onlyEdits(writes)) {
		e.At = &after
	}
	return e
}

func onlyEdits(writes []Obj) bool {
	return len(writes) > 0 && !slices.ContainsFunc(writes, func(o Obj) bool { return !o.Edit })
}

// ended records a commit whose outcome is known.
func (c *Client) ended(e *Event) {
	if c.record.add(e); e.Err != "" {
		return
	}
	if c.commits.Add(1); uint64(e.TID) > c.newest.Load() {
		c.newest.Store(uint64(e.TID))
	}
	point := Point{TID: e.TID, History: e.history}
	for _, o := range e.Objs[:min(len(e.Objs), 100)] {
		point.written = append(point.written, o.ID)
	}
	c.points.add(point)
}

// commit sends a commit until its outcome is known. Now and then it goes through all gateways
// at once, or is sent again much later, with the same content or with other content.
func (c *Client) commit(writes, checks []Obj) *Event {
	if onlyEdits(writes) && chance(0.01) {
		undated := &Event{Kind: "undated", Name: fmt.Sprintf("%016x", rand.Uint64()), Objs: writes, Checks: checks}
		undated.Call = c.insist("commit", commitRequest(undated, writes), new(Point), 3*second)
		c.record.add(undated)
	}
	e := c.newCommit(writes, checks)
	if len(writes) > mostInOneCommit || chance(c.twoStep) || len(writes) > 1000 && chance(4*c.twoStep) {
		return c.inTwoSteps(e, 0)
	}
	request := commitRequest(e, writes)
	start := now()
	if len(writes) < 100 && chance(0.03) {
		e.Attempts = make([]Call, len(c.urls))
		var all sync.WaitGroup
		for g := range c.urls {
			all.Add(1)
			go func() {
				defer all.Done()
				sleep(between(0, 3*milli))
				e.Attempts[g] = c.as(e.Author).attemptCommit(g, request)
			}()
		}
		all.Wait()
	}
	known := func(a Call) bool { return !a.open() }
	for !slices.ContainsFunc(e.Attempts, known) && (len(e.Attempts) == 0 || now() < start+480*second) {
		e.Attempts = append(e.Attempts, c.as(e.Author).attemptCommit(c.anyGateway(), request))
	}
	e.Call = e.Attempts[0]
	for _, a := range e.Attempts {
		if known(a) && (e.open() || a.Err == "" && (e.Err != "" || a.T1 < e.T1)) {
			e.Call = a
		}
	}
	e.T0 = start
	if c.ended(e); e.Err == "" {
		if len(writes) > 0 && len(writes) < 100 && chance(0.02) {
			kind := "repeat"
			if chance(0.3) {
				altered := slices.Clone(writes)
				altered[0].Nonce, altered[0].Size = altered[0].Nonce+1, max(altered[0].Size, markSize)
				altered[0].Drop = append(slices.Clone(altered[0].Drop), 1)
				kind, request = "altered", commitRequest(e, altered)
			}
			time.AfterFunc(time.Duration(between(0, pick([]Micros{second, 90 * second})))*time.Microsecond, func() {
				c.record.add(&Event{Kind: kind, Name: e.Name, Call: c.as(e.Author).attemptCommit(c.anyGateway(), request)})
			})
		}
	}
	return e
}

func (c *Client) status() *Status {
	e := &Event{Kind: "status", Status: new(Status)}
	if e.Call = c.call(c.anyGateway(), "status", nil, e.Status, 2*second); e.Err != "" {
		e.Status = nil
	}
	c.record.add(e)
	return e.Status
}

func (c *Client) explain(id U) {
	e := &Event{Kind: "explain", ID: id, Explain: new(Explain)}
	if e.Call = c.call(c.anyGateway(), "explain", fields{"id": id}, e.Explain, 3*second); e.Err != "" {
		e.Explain = nil
	}
	c.record.add(e)
}

func (c *Client) referrers(id U, limit int, after *U) []U {
	var reply struct {
		AnalysedTid U
		Referrers   []U
	}
	call := c.call(c.anyGateway(), "referrers", fields{"id": id, "limit": limit, "after": after}, &reply, 3*second)
	call.TID = reply.AnalysedTid
	c.record.add(&Event{Kind: "referrers", Call: call, ID: id, N: int64(limit), At: after, IDs: reply.Referrers})
	return reply.Referrers
}

func (c *Client) changes(from Point, limit int, waitMs int) *Event {
	after := from.TID
	var reply struct {
		Point
		Commits []Change
	}
	e := &Event{Kind: "changes", At: &after, N: int64(limit), Wait: waitMs > 0}
	e.Call = c.call(c.anyGateway(), "changes", fields{"after": after, "history": from.History, "limit": limit, "waitMs": waitMs}, &reply, 4*second)
	e.TID, e.history, e.Changes = reply.TID, reply.History, reply.Commits
	c.record.add(e)
	return e
}

func (c *Client) audit() *Event {
	e := &Event{Kind: "audit", Audit: new(Audit)}
	if e.Call = c.call(c.anyGateway(), "audit", fields{}, e.Audit, 120*second); e.Err != "" {
		e.Audit = nil
	}
	c.record.add(e)
	return e
}

// order sends an operator's order with one ticket until its outcome is known, and records it as e.
func (c *Client) order(e *Event, request fields) *Event {
	var reply struct {
		Ticket string
		Tid    U
	}
	c.insist("ticket", fields{}, &reply, 2*second)
	request["ticket"] = reply.Ticket
	e.Author = c.anyOf(operators)
	e.Call = c.as(e.Author).insist(e.Kind, request, &reply, 2*second)
	e.TID = reply.Tid
	if e.Err == "" && chance(0.5) {
		again := c.as(e.Author).insist(e.Kind, request, &reply, 2*second)
		again.TID = reply.Tid
		e.Attempts = []Call{again}
	}
	c.record.add(e)
	say("%s %s %d %d %s %s", e.Kind, e.Name, e.ID, e.N, e.Err, e.Message)
	return e
}
