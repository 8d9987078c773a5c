// Command recordcheck runs a Winnow cluster under load, orders and faults, records what its clients
// send and get back, and checks that record against the promises. See README.md.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

type Options struct {
	DiskMib                                         int64
	Hot, FewestMembers, MostMembers, JobSize        int
	Keeps                                           float64
	Dir, Up, Java                                   string
	Port, Editors, Readers, Largest, Overlap, Limit int
	Grace, Length, Rest, BetweenTwo                 Micros
	Orders, Faults, Roles, Jobs                     []string
	Edits, TwoStep, Undos                           float64
	Away                                            Micros
	Even                                            bool
}

var began = now()

func say(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "%7.1f  %s\n", float64(now()-began)/1e6, fmt.Sprintf(format, args...))
}

func main() {
	var o Options
	flag.StringVar(&o.Dir, "dir", "", "a new folder for the cluster and the record, which is kept (default: a temporary one, kept if the check fails)")
	flag.StringVar(&o.Up, "up", "--memory-mib 768 --stores 3 --collectors 3 --gateways 2 --partitions 4", "more flags for 'winnow up'")
	flag.IntVar(&o.Port, "port", 10000, "the first port, inside the run's own network namespace")
	flag.IntVar(&o.Editors, "editors", 32, "clients that commit")
	flag.IntVar(&o.Largest, "largest", 50000, "objects in the largest detach; 0 for no large ones")
	flag.IntVar(&o.Overlap, "overlap", 2, "kills, freezes and cuts that may overlap")
	grace := flag.Duration("grace", 10*time.Second, "the window at the start")
	length := flag.Duration("for", 4*time.Minute, "how long the load runs")
	rest := flag.Duration("rest", 0, "an editor's longest pause between two commits")
	gap := flag.Duration("gap", 20*time.Second, "the longest pause between two faults of one series")
	orders := flag.String("orders", "pause,hold,grace,limit,audit,rebuild,partial,preview,token", "the operator's doings")
	faults := flag.String("faults", "kill,term,freeze,cut,members,rollback,serviced,members,away,stale,empty", "the faults; also members-crash, drain, lost, index, damage and, with -disks, power and full")
	roles := flag.String("roles", "ledger,leader,leader,store,store,collector,collector,collector,gateway,relay", "whom faults hit; repeats weigh more")
	jobs := flag.String("jobs", "", "batch jobs that run beside the editors: parts, folders and wide")
	flag.IntVar(&o.JobSize, "job-size", 60000, "objects in the largest job")
	flag.IntVar(&o.Readers, "readers", 4, "clients that only ask")
	flag.IntVar(&o.Limit, "limit", 0, "a sweep limit to set at the start")
	flag.Float64Var(&o.Edits, "edits", 0.3, "the share of rewrites that are sent as edits")
	flag.Float64Var(&o.TwoStep, "two-step", 0.12, "the share of commits that are prepared first")
	flag.Float64Var(&o.Undos, "undos", 0.02, "the share of commits that an operator tries to undo")
	flag.Float64Var(&o.Keeps, "keeps", 0.005, "the share of detaches for which keep is sent")
	flag.IntVar(&o.Hot, "hot", 3, "clients that only read the hot objects; as many write them")
	flag.IntVar(&o.FewestMembers, "fewest-members", 3, "the fault 'members' removes none from a ledger of this size")
	flag.IntVar(&o.MostMembers, "most-members", 5, "nor adds any to one of this size")
	flag.Int64Var(&o.DiskMib, "disks", 0, "gives each node an XFS file system of so many MiB, for the faults 'power' and 'full'")
	flag.StringVar(&o.Java, "java", "", "more options for the nodes' JVMs; on few cores, -XX:TieredStopAtLevel=1 makes restarts cheaper")
	flag.BoolVar(&o.Even, "even", false, "steady traffic, without lulls, floods and hot spots")
	away := flag.Duration("away", 80*time.Second, "the longest absence of a store; over 4m it erases early, and over 5m it is replaced")
	recorded := flag.String("check", "", "only check this record")
	lies := flag.Bool("lies", false, "also plant lies in the record, one at a time, and fail unless each is caught")
	only := flag.String("only", "", "with -lies: only those whose rule matches this pattern")
	story := flag.Uint64("story", 0, "with -check: only tell what became of this object, and of the orphans above it")
	flag.Parse()
	o.Grace, o.Length, o.Rest, o.BetweenTwo = grace.Microseconds(), length.Microseconds(), rest.Microseconds(), gap.Microseconds()
	o.Away = away.Microseconds()
	comma := func(r rune) bool { return r == ',' }
	o.Orders, o.Faults, o.Roles = strings.FieldsFunc(*orders, comma), strings.FieldsFunc(*faults, comma), strings.FieldsFunc(*roles, comma)
	o.Jobs = strings.FieldsFunc(*jobs, comma)

	temporary := *recorded == "" && o.Dir == ""
	if temporary {
		o.Dir = must(os.MkdirTemp("", "record-check-"))
	}
	if *recorded == "" {
		o.Dir = must(filepath.Abs(o.Dir))
		must(0, os.MkdirAll(o.Dir, 0o700))
		*recorded = filepath.Join(o.Dir, "record.jsonl")
		run(o, *recorded)
	}
	events := readRecord(*recorded)
	report := check(events, nil)
	if *story != 0 {
		report.tellStory(U(*story))
		return
	}
	report.print()
	if good := report.passed(); *lies && !catchesLies(events, report, *only) || !good {
		fmt.Println("FAIL: the record is", *recorded)
		os.Exit(1)
	}
	if temporary {
		os.RemoveAll(o.Dir)
	}
	fmt.Println("PASS")
}

func run(o Options, path string) {
	record := newRecorder(path)
	defer record.close()
	cluster := startCluster(o, record)
	defer cluster.stop()
	l := &Load{Client: newClient(cluster, record), options: o, known: map[U]Obj{}}
	l.grace.Store(o.Grace)
	l.mood.Store(&moods[0])
	l.awaitHealth(0, 120*second)
	l.nameEveryone()
	began = now()
	record.add(&Event{Kind: "begin", Call: Call{T0: began, T1: began}, N: o.Grace / milli})
	l.found()
	if l.twoStep = o.TwoStep; !o.Even {
		l.loop(8*second, func() { l.mood.Store(&moods[rand.IntN(len(moods))]) })
	}
	if o.Limit > 0 {
		l.setLimit(int64(o.Limit))
	}

	var over atomic.Bool
	followed := make(chan bool)
	go func() { l.follow(Point{TID: U(l.newest.Load())}, &over); close(followed) }()
	go func() {
		for since := U(l.newest.Load()); !over.Load(); sleep(between(0, second)) {
			since = l.followLog(since)
		}
	}()
	for range o.Hot {
		l.loop(6*milli, l.readHot)
		l.loop(30*milli, l.writeHot)
	}
	go func() {
		for ; !over.Load(); sleep(200 * milli) {
			go l.status()
			go l.watch()
		}
	}()
	for range o.Editors {
		l.loop(o.Rest, l.edit)
	}
	for range o.Readers {
		l.loop(o.Rest+10*milli, l.look)
	}
	l.loop(50*milli, l.watch)
	l.loop(40*second, func() { cluster.scan(64, "") })
	if o.Largest > 0 {
		l.loop(5*second, l.largeDetach)
		l.loop(20*second, l.largeDetach)
	}
	for _, kind := range o.Jobs {
		l.loop(30*second, func() { l.job(kind) })
	}
	for _, kind := range o.Orders { // one series for each kind, so that kinds overlap
		l.loop(map[bool]Micros{true: 8 * second, false: 70 * second}[kind == "preview" || kind == "token"], func() { l.operate(kind) })
	}
	l.loop(4*second, l.approve)
	faults := &Faults{Cluster: cluster, load: l, listed: strings.Split(cluster.Nodes[0].get("ledgers"), ",")}
	isPassing := func(kind string) bool { return slices.Contains(passingKinds, kind) }
	lasting := slices.DeleteFunc(slices.Clone(o.Faults), isPassing)
	passing := slices.DeleteFunc(slices.Clone(o.Faults), func(kind string) bool { return !isPassing(kind) })
	for i := 0; i < o.Overlap && len(passing) > 0; i++ {
		l.loop(o.BetweenTwo, func() { faults.passing(pick(passing)) })
	}
	if len(lasting) > 0 {
		turn := -1
		l.loop(o.BetweenTwo/2, func() { turn++; faults.lasting(lasting[turn%len(lasting)]) })
	}
	for before := int64(0); now() < began+o.Length; before = l.commits.Load() {
		sleep(10 * second)
		if s := l.status(); s != nil {
			say("%d commits/s, %d reclaimed, lags %d %d %d %d: %s", (l.commits.Load()-before)/10, s.ObjectsReclaimed,
				s.AnalysisLagMs, s.ReclaimLagMs, s.PurgeLagMs, s.ErasureLagMs, s.Summary)
		}
	}
	l.stopping.Store(true)
	l.running.Wait()
	record.add(&Event{Kind: "calm", Call: Call{T0: now(), T1: now()}})
	settled := l.settle()
	over.Store(true)
	<-followed
	l.audit()
	for ids := range slices.Chunk(append(l.all, 0), 5000) {
		for end := now() + 60*second; l.read("read", ids, 0, "final").Err != "" && now() < end; {
		}
	}
	faults.eachCopy(func() {
		for ids := range slices.Chunk(append(l.all, 0), 5000) {
			l.read("read", ids, 0, "final")
		}
	})
	cluster.awaitCleanLedgers(120 * second)
	cluster.scan(1, "final")
	for end := now() + 60*second; l.status() == nil && now() < end; {
	}
	record.add(&Event{Kind: "end", Call: Call{T0: now(), T1: now()}, Wait: !settled})
}

// settle waits until the status has said, for a window and 5 s, that all is well and nothing more goes.
func (l *Load) settle() bool {
	l.setLimit(500_000_000)
	var reclaimed U
	for since, end, told := now(), now()+330*second, now(); now() < end; sleep(500 * milli) {
		s := l.status()
		if s == nil || !s.PromiseKept && s.SetsKeptByUse == 0 || s.ObjectsReclaimed != reclaimed || len(s.Sweeps) > 0 || s.ReclaimLagMs > 1000 {
			since = now()
		} else if now() > since+Micros(s.GraceMs+s.WindowDelayMs)*milli+5*second && s.PurgeLagMs+s.ErasureLagMs == 0 {
			return true
		}
		if s != nil {
			if reclaimed = s.ObjectsReclaimed; now() > told+10*second {
				told = now()
				say("settling: %d reclaimed, lags %d %d %d %d: %s %q", reclaimed, s.AnalysisLagMs, s.ReclaimLagMs, s.PurgeLagMs, s.ErasureLagMs, s.Summary, s.Blockers)
			}
		}
	}
	return false
}
