package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Node is one process. Each runs under a group id of its own, by which nftables knows its sockets.
type Node struct {
	Name, Role, Dir, Address, Log string
	Pid                           int
	Spare                         string // where copies of its folder are kept
	disk                          string // its own file system, if it has one
	settings                      sync.Mutex
	retired                       atomic.Bool // a ledger node that is no member, and does not run
	command                       []string
	gid                           int
	process                       *os.Process
	exited                        chan bool
	meant                         atomic.Bool // its death is a fault of ours
	busy                          atomic.Bool // some fault has it
}

type Cluster struct {
	Gateways                []string
	Token, ApplicationToken string
	Nodes                   []*Node
	record                  *Recorder
}

func shell(name string, args ...string) {
	command := exec.Command(name, args...)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	must(0, command.Run())
}

// startCluster lets `winnow up` lay out a cluster, and starts the same commands again as our children.
func startCluster(o Options, record *Recorder) *Cluster {
	dir := filepath.Join(o.Dir, "cluster")
	shell("./winnow", append([]string{"up", "--dir", dir, "--port", strconv.Itoa(o.Port),
		"--grace", fmt.Sprintf("%dms", o.Grace/milli)}, strings.Fields(o.Up)...)...)
	c := &Cluster{record: record}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "cluster.json"))), c))
	for i, n := range c.Nodes {
		line := must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.Pid)))
		n.command, n.gid = strings.Split(strings.TrimRight(string(line), "\x00"), "\x00"), 61000+i
	}
	shell("./winnow", "down", "--dir", dir)
	founder := c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Role == "ledger" })]
	for i := len(strings.Split(founder.get("ledgers"), ",")); i < o.MostMembers && (slices.Contains(o.Faults, "members") || slices.Contains(o.Faults, "members-crash")); i++ {
		name := fmt.Sprintf("ledger-%d", i+1)
		n := &Node{Name: name, Role: "ledger", Dir: filepath.Join(dir, name), Address: fmt.Sprintf("127.0.0.1:%d", o.Port+200+2*i),
			Log: filepath.Join(dir, "logs", name+".log"), command: slices.Clone(founder.command), gid: 61000 + len(c.Nodes)}
		for key, value := range map[string]string{"name": name, "rack": name, "dir": n.Dir, "address": n.Address, "log": n.Log} {
			n.set(key, value)
		}
		n.retired.Store(true)
		n.meant.Store(true)
		n.busy.Store(true)
		c.Nodes = append(c.Nodes, n)
	}
	for _, n := range c.Nodes {
		n.Spare, n.command = n.Dir, slices.Insert(n.command, 1, strings.Fields(o.Java)...)
		if o.DiskMib > 0 && n.Role != "gateway" && n.Role != "relay" {
			n.giveDisk(filepath.Join(o.Dir, "disks"), o.DiskMib)
		}
	}
	for _, n := range c.Nodes {
		if !n.retired.Load() {
			c.start(n)
		}
	}
	return c
}

func (n *Node) setting(key string) int {
	return slices.IndexFunc(n.command, func(it string) bool { return strings.HasPrefix(it, key+"=") })
}

func (n *Node) get(key string) string {
	n.settings.Lock()
	defer n.settings.Unlock()
	return n.command[n.setting(key)][len(key)+1:]
}

// set changes a setting for the node's next start.
func (n *Node) set(key, value string) {
	n.settings.Lock()
	defer n.settings.Unlock()
	n.command[n.setting(key)] = key + "=" + value
}

// term sends SIGTERM, and kills a node that is still there a minute later.
func (c *Cluster) term(n *Node) {
	n.meant.Store(true)
	n.process.Signal(syscall.SIGTERM)
	select {
	case <-n.exited:
	case <-time.After(time.Minute):
		c.record.add(&Event{Kind: "fault", What: "ignored SIGTERM", Name: n.Name, Call: Call{T0: now(), T1: now()}})
		c.kill(n)
	}
}

// start runs a node, and restarts it as a supervisor would if it exits by itself.
func (c *Cluster) start(n *Node) {
	out := must(os.OpenFile(strings.TrimSuffix(n.Log, ".log")+".out", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	defer out.Close()
	n.settings.Lock()
	command := exec.Command(n.command[0], n.command[1:]...)
	n.settings.Unlock()
	command.Stdout, command.Stderr = out, out
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL,
		Credential: &syscall.Credential{Uid: uint32(os.Getuid()), Gid: uint32(n.gid), NoSetGroups: true}}
	must(0, command.Start())
	exited := make(chan bool)
	n.process, n.exited = command.Process, exited
	n.meant.Store(false)
	go func() {
		err := command.Wait()
		unmeant := !n.meant.Load()
		close(exited)
		if unmeant {
			say("%s EXITED: %v", n.Name, err)
			c.record.add(&Event{Kind: "fault", What: "exited", Name: n.Name, Call: Call{T0: now(), T1: now(), Message: fmt.Sprint(err)}})
			if sleep(second); !n.meant.Load() && n.exited == exited {
				c.start(n)
			}
		}
	}()
}

func (c *Cluster) kill(n *Node) {
	n.meant.Store(true)
	if n.process != nil {
		n.process.Kill()
		<-n.exited
	}
}

func (c *Cluster) stop() {
	for _, n := range c.Nodes {
		c.kill(n)
	}
}

// scan searches the files of every running node for bodies, and records those whose nonce is a multiple of `every`.
func (c *Cluster) scan(every uint32, what string) {
	for _, n := range c.Nodes {
		filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || n.meant.Load() {
				return nil
			}
			e := &Event{Kind: "scan", What: what, Name: n.Name + strings.TrimPrefix(path, n.Dir), Call: Call{T0: now()}}
			data, _ := os.ReadFile(path)
			for at := 0; ; data = data[at+1:] {
				if at = bytes.Index(data, []byte(bodyMark)); at < 0 {
					break
				}
				if id, nonce, ok := parseMark(data[at:]); ok && nonce%every == 0 {
					e.Objs = append(e.Objs, Obj{ID: id, Nonce: nonce})
				}
			}
			if e.T1 = now(); len(e.Objs) > 0 {
				c.record.add(e)
			}
			return nil
		})
	}
}
