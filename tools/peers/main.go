// Command peers runs one transaction against Winnow, etcd and PostgreSQL in turns, and prints
// what each took. README.md describes the work and where it differs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const portsEach = 50

var (
	keys      = flag.Int("keys", 100_000, "objects that are read and rewritten")
	fixedRate = flag.Float64("rate", 1_000, "transactions a second in the run at a fixed rate")
	rounds    = flag.Int("rounds", 3, "how often each system has its turn")
	length    = flag.Duration("length", 10*time.Second, "of one measured run, up to 1m")
	warmUp    = flag.Duration("warm-up", 3*time.Minute, "of Winnow, for its compilers; the others get one run")
	window    = flag.Duration("window", 10*time.Second, "how long old versions are kept")
	memoryMiB = flag.Int("memory-mib", 768, "for each of Winnow's nodes")
	firstPort = flag.Int("port", 7500, "the first of 50 loopback ports for each system")
)

// A system is three copies of a database, with fsync, on this machine.
type system interface {
	start(dir string, port int) error
	// stop also cleans up after a start that failed.
	stop() error
	// pids are its processes, by role. Their children count too.
	pids() map[string][]int
	connect(number int) (connection, error)
	habits() habits
}

type habits struct {
	callersAConnection int
	warmUp             time.Duration
	// leadIn is how long it takes until all background work has begun, and as long until it has ended.
	leadIn time.Duration
}

func main() {
	log.SetFlags(0)
	flag.Usage = func() {
		log.Print("usage: peers [FLAG...] winnow=LAUNCHER... etcd=PROGRAM postgres=BIN_FOLDER")
		flag.PrintDefaults()
	}
	flag.Parse()
	if flag.NArg() == 0 || *keys < 2 || *fixedRate <= 0 || *length <= 0 || *length > time.Minute {
		flag.Usage()
		os.Exit(2)
	}

	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	if err := compare(ctx, flag.Args()); err != nil {
		log.Fatal("peers: ", err)
	}
}

func compare(ctx context.Context, names []string) (err error) {
	var contenders []*contender
	for _, name := range names {
		system, err := parse(name)
		if err != nil {
			return err
		}
		contenders = append(contenders, &contender{name: name, system: system})
	}

	// A system's background work must have ended before another is measured.
	rest := func(ended *contender) error {
		if len(contenders) == 1 {
			return nil
		}
		return sleep(ctx, 2*ended.leadIn())
	}

	for i, each := range contenders {
		dir, failure := os.MkdirTemp("", "peers-")
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, each.system.stop(), os.RemoveAll(dir)) }()
		log.Print("starting, filling and warming up ", each.name)
		if err := errors.Join(each.prepare(ctx, dir, *firstPort+i*portsEach), rest(each)); err != nil {
			return fmt.Errorf("%s: %w", each.name, err)
		}
	}

	fmt.Println("| system | load | transactions/s | servers' µs each | p50 ms | p99 ms | conflicts | µs by role |")
	fmt.Println("| --- | --- | --- | --- | --- | --- | --- | --- |")
	for range *rounds {
		for _, each := range contenders {
			if err := errors.Join(each.takeTurn(ctx), rest(each)); err != nil {
				return fmt.Errorf("%s: %w", each.name, err)
			}
		}
	}
	return nil
}

func parse(name string) (system, error) {
	kind, given, _ := strings.Cut(name, "=")
	path, err := filepath.Abs(given)
	if err == nil {
		_, err = os.Stat(path)
	}
	switch {
	case err != nil:
		return nil, err
	case given != "" && kind == "winnow":
		return &winnow{launcher: path}, nil
	case given != "" && kind == "etcd":
		return &etcd{program: path}, nil
	case given != "" && kind == "postgres":
		return &postgres{bin: path}, nil
	}
	return nil, fmt.Errorf("%q is none of winnow=PATH, etcd=PATH and postgres=PATH", name)
}

// execute runs a program to its end, and puts its output in the error.
func execute(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}

func loopback(port int) string {
	return fmt.Sprint("127.0.0.1:", port)
}
