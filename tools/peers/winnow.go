package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"peers/pb"
)

const (
	rootID   = 0
	idsACall = 1 << 16
)

// The root links folders, which link the keys' objects. A commit's third object
// replaces the child of its first, so nearly every commit leaves an orphan to reclaim.
type winnow struct {
	launcher, dir string
	cluster       struct {
		ApplicationToken string
		Gateways         []string
		Nodes            []struct {
			Role string
			Pid  int
		}
	}
	objectIDs []uint64

	idLock        sync.Mutex
	nextID, endID uint64
}

// Sweeps begin a window after the load.
func (w *winnow) habits() habits {
	return habits{callersAConnection: 4, warmUp: *warmUp, leadIn: *window + 2*time.Second}
}

func (w *winnow) start(dir string, port int) error {
	w.dir = filepath.Join(dir, "cluster")
	err := execute(exec.Command(w.launcher, "up", "--dir", w.dir, "--port", strconv.Itoa(port),
		"--memory-mib", strconv.Itoa(*memoryMiB), "--grace", fmt.Sprint(int(window.Seconds()), "s")))
	if err != nil {
		return err
	}
	text, err := os.ReadFile(filepath.Join(w.dir, "cluster.json"))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, &w.cluster)
}

func (w *winnow) stop() error {
	return execute(exec.Command(w.launcher, "down", "--dir", w.dir))
}

func (w *winnow) pids() map[string][]int {
	pids := map[string][]int{}
	for _, node := range w.cluster.Nodes {
		pids[node.Role] = append(pids[node.Role], node.Pid)
	}
	return pids
}

func (w *winnow) connect(number int) (connection, error) {
	gateway := w.cluster.Gateways[number%len(w.cluster.Gateways)]
	channel, err := dial(strings.TrimPrefix(gateway, "http://"))
	if err != nil {
		return nil, err
	}

	c := &winnowConnection{winnow: w, channel: channel, client: pb.NewWinnowClient(channel)}
	c.ctx, c.fail = context.WithCancelCause(
		metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+w.cluster.ApplicationToken))
	if c.pipe, err = c.client.Pipe(c.ctx); err != nil {
		return nil, errors.Join(err, channel.Close())
	}
	go c.deliverReplies()
	return c, nil
}

type winnowConnection struct {
	winnow  *winnow
	channel *grpc.ClientConn
	client  pb.WinnowClient
	pipe    pb.Winnow_PipeClient
	ctx     context.Context
	fail    context.CancelCauseFunc

	sendLock sync.Mutex
	calls    uint64
	replies  sync.Map
}

func (c *winnowConnection) deliverReplies() {
	for {
		reply, err := c.pipe.Recv()
		if err != nil {
			c.fail(err)
			return
		}
		if caller, ok := c.replies.LoadAndDelete(reply.Number); ok {
			caller.(chan *pb.PipedReply) <- reply
		}
	}
}

func (c *winnowConnection) ask(call *pb.PipedCall) (*pb.PipedReply, error) {
	answer := make(chan *pb.PipedReply, 1)
	c.sendLock.Lock()
	c.calls++
	call.Number = c.calls
	c.replies.Store(call.Number, answer)
	err := c.pipe.Send(call)
	c.sendLock.Unlock()
	if err != nil {
		return nil, err
	}

	select {
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	case reply := <-answer:
		switch failure := reply.GetFailure(); {
		case failure == nil:
			return reply, nil
		case failure.Error == pb.Failure_CONFLICT:
			return nil, errConflict
		default:
			return nil, errors.New(failure.Message)
		}
	}
}

func (c *winnowConnection) write(writes []*pb.Write, edits ...*pb.Edit) error {
	request := &pb.CommitRequest{RequestId: rand.Text(), Writes: writes, Edits: edits}
	_, err := c.ask(&pb.PipedCall{Call: &pb.PipedCall_Commit{Commit: request}})
	return err
}

// newIDs gives the first of so many.
func (c *winnowConnection) newIDs(count uint64) (uint64, error) {
	w := c.winnow
	w.idLock.Lock()
	defer w.idLock.Unlock()
	if w.nextID+count > w.endID {
		given, err := c.client.Ids(c.ctx, &pb.IdsRequest{Count: idsACall})
		if err != nil {
			return 0, err
		}
		w.nextID, w.endID = given.First, given.First+uint64(given.Count)
	}
	w.nextID += count
	return w.nextID - count, nil
}

func (c *winnowConnection) create(objects []object) error {
	id, err := c.newIDs(uint64(1 + len(objects)))
	if err != nil {
		return err
	}

	folder := &pb.Write{Id: id}
	link := &pb.Edit{Id: rootID, Add: []uint64{id}}
	writes := []*pb.Write{folder}
	for _, each := range objects {
		id++
		folder.Refs = append(folder.Refs, id)
		writes = append(writes, &pb.Write{Id: id, Data: each.body})
		c.winnow.objectIDs = append(c.winnow.objectIDs, id)
	}
	return c.write(writes, link)
}

func (c *winnowConnection) read(keys []int) (objects []object, err error) {
	ids := make([]uint64, len(keys))
	for i, key := range keys {
		ids[i] = c.winnow.objectIDs[key]
	}
	reply, err := c.ask(&pb.PipedCall{Call: &pb.PipedCall_Read{Read: &pb.ReadRequest{Ids: ids}}})
	for i, each := range reply.GetRead().GetObjects() {
		objects = append(objects, object{keys[i], each.GetVersion(), each.Data})
	}
	return objects, err
}

func (c *winnowConnection) commit(first, second object, third []byte) error {
	child, err := c.newIDs(1)
	if err != nil {
		return err
	}
	ids := c.winnow.objectIDs
	return c.write([]*pb.Write{
		{Id: ids[first.key], Version: first.version, Data: first.body, Refs: []uint64{child}},
		{Id: ids[second.key], Version: second.version, Data: second.body},
		{Id: child, Data: third},
	})
}

func (c *winnowConnection) close() error {
	return c.channel.Close()
}
