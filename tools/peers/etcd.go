package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

type etcd struct {
	program string
	port    int
	members []*exec.Cmd
	created atomic.Int64
}

func (e *etcd) habits() habits {
	return habits{callersAConnection: 4, warmUp: *length, leadIn: 2 * time.Second}
}

func (e *etcd) start(dir string, port int) error {
	e.port = port
	var peers, cluster []string
	for i := range 3 {
		peers = append(peers, "http://"+loopback(port+3+i))
		cluster = append(cluster, fmt.Sprint(i, "=", peers[i]))
	}

	for i, peer := range peers {
		clients := "http://" + loopback(port+i)
		member := exec.Command(e.program,
			"--name", strconv.Itoa(i), "--data-dir", filepath.Join(dir, strconv.Itoa(i)),
			"--listen-client-urls", clients, "--advertise-client-urls", clients,
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
			"--initial-cluster", strings.Join(cluster, ","),
			"--auto-compaction-retention", window.String(), "--logger", "zap", "--log-level", "fatal")
		// It spends much less CPU with a larger heap. The caller's own setting comes later, and wins.
		member.Env = append([]string{"GOGC=400"}, os.Environ()...)
		member.Stderr = os.Stderr
		if err := member.Start(); err != nil {
			return err
		}
		e.members = append(e.members, member)
	}
	return nil
}

func (e *etcd) stop() (err error) {
	for _, member := range e.members {
		err = errors.Join(err, member.Process.Kill())
		_ = member.Wait() // It reports the kill.
	}
	return err
}

func (e *etcd) pids() map[string][]int {
	var pids []int
	for _, member := range e.members {
		pids = append(pids, member.Process.Pid)
	}
	return map[string][]int{"members": pids}
}

// connect goes straight to the leader, which is etcd's best case.
func (e *etcd) connect(int) (connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for i := 0; ctx.Err() == nil; i = (i + 1) % len(e.members) {
		channel, err := dial(loopback(e.port + i))
		if err != nil {
			return nil, err
		}
		status, err := pb.NewMaintenanceClient(channel).Status(ctx, &pb.StatusRequest{}, grpc.WaitForReady(true))
		if err == nil && status.Leader == status.Header.MemberId {
			return etcdConnection{e, channel, pb.NewKVClient(channel)}, nil
		}
		channel.Close()
	}
	return nil, errors.New("no member leads")
}

// dial fixes the windows, since measuring them would cost both ends a ping for each message.
func dial(address string) (*grpc.ClientConn, error) {
	const windowBytes = 1 << 22
	return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithStaticConnWindowSize(windowBytes), grpc.WithStaticStreamWindowSize(windowBytes))
}

type etcdConnection struct {
	etcd    *etcd
	channel *grpc.ClientConn
	kv      pb.KVClient
}

func etcdKey(key int) []byte {
	return strconv.AppendInt(nil, int64(key), 10)
}

func etcdPut(key int, body []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: etcdKey(key), Value: body}}}
}

func (c etcdConnection) create(objects []object) error {
	var request pb.TxnRequest
	for _, each := range objects {
		request.Success = append(request.Success, etcdPut(each.key, each.body))
	}
	_, err := c.kv.Txn(context.Background(), &request)
	return err
}

func (c etcdConnection) read(keys []int) (objects []object, err error) {
	var request pb.TxnRequest
	for _, key := range keys {
		get := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: etcdKey(key)}}
		request.Success = append(request.Success, &pb.RequestOp{Request: get})
	}

	reply, err := c.kv.Txn(context.Background(), &request)
	for i, response := range reply.GetResponses() {
		for _, found := range response.GetResponseRange().GetKvs() {
			objects = append(objects, object{keys[i], uint64(found.ModRevision), found.Value})
		}
	}
	return objects, err
}

func (c etcdConnection) commit(first, second object, third []byte) error {
	request := pb.TxnRequest{Success: []*pb.RequestOp{etcdPut(*keys+int(c.etcd.created.Add(1)), third)}}
	for _, each := range []object{first, second} {
		request.Success = append(request.Success, etcdPut(each.key, each.body))
		request.Compare = append(request.Compare, &pb.Compare{
			Key:         etcdKey(each.key),
			Target:      pb.Compare_MOD,
			TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(each.version)},
		})
	}

	reply, err := c.kv.Txn(context.Background(), &request)
	if err == nil && !reply.Succeeded {
		return errConflict
	}
	return err
}

func (c etcdConnection) close() error {
	return c.channel.Close()
}
