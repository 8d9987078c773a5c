package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const serializationFailure = "40001"

// A commit is one call, as it is for the others.
const schema = `
create table objects (key bigint primary key, version bigint not null default 1, body bytea not null);
create sequence new_keys minvalue -9000000000000000000 maxvalue -1 increment -1 start -1 cache 100;
create procedure rewrite(bigint, bigint, bytea) language plpgsql as $$
begin
  update objects set version = version + 1, body = $3 where key = $1 and version = $2;
  if not found then raise serialization_failure; end if;
end $$;
create procedure transact(bigint, bigint, bytea, bigint, bigint, bytea, bytea) language plpgsql as $$
begin
  call rewrite($1, $2, $3);
  call rewrite($4, $5, $6);
  insert into objects (key, body) values (nextval('new_keys'), $7);
end $$`

type postgres struct {
	bin, dir string
	port     int
	owner    *syscall.Credential
	started  []string
}

// A connection takes one call at a time.
func (p *postgres) habits() habits {
	return habits{callersAConnection: 1, warmUp: *length, leadIn: 2 * time.Second}
}

func (p *postgres) start(dir string, port int) error {
	p.dir, p.port = dir, port
	if err := p.leaveRoot(); err != nil {
		return err
	}

	err := p.run("initdb", "--pgdata=primary", "--username=peers", "--auth=trust", "--no-locale")
	for i, name := range []string{"primary", "first", "second"} {
		if err == nil && i > 0 {
			err = p.run("pg_basebackup", "--pgdata="+name, "--dbname="+p.url(), "--write-recovery-conf", "--checkpoint=fast")
		}
		if err == nil {
			err = p.serve(name, port+i)
		}
	}
	if err != nil {
		return err
	}

	ctx := context.Background()
	primary, err := pgx.Connect(ctx, p.url())
	if err == nil {
		defer primary.Close(ctx)
		_, err = primary.Exec(ctx, schema)
	}
	return err
}

// leaveRoot gives the folder to another user if need be, since PostgreSQL refuses root.
func (p *postgres) leaveRoot() error {
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	p.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(p.dir, uid, gid)
}

func (p *postgres) serve(name string, port int) error {
	settings := []string{
		fmt.Sprint("port=", port), "cluster_name=node_" + name, "listen_addresses=127.0.0.1", "unix_socket_directories=",
		"max_connections=200", "shared_buffers=512MB", "log_min_messages=fatal",
		"synchronous_standby_names='ANY 1 (node_first, node_second)'",
	}
	err := p.run("pg_ctl", "start", "--pgdata="+name, "--log="+name+".log", "--options=-c "+strings.Join(settings, " -c "))
	if err == nil {
		p.started = append(p.started, name)
	}
	return err
}

func (p *postgres) run(program string, arguments ...string) error {
	command := exec.Command(filepath.Join(p.bin, program), arguments...)
	command.Dir = p.dir
	command.SysProcAttr = &syscall.SysProcAttr{Credential: p.owner}
	return execute(command)
}

func (p *postgres) stop() (err error) {
	for _, name := range p.started {
		err = errors.Join(err, p.run("pg_ctl", "stop", "--pgdata="+name, "--mode=immediate"))
	}
	return err
}

func (p *postgres) pids() map[string][]int {
	pids := map[string][]int{}
	for _, name := range p.started {
		var pid int
		text, _ := os.ReadFile(filepath.Join(p.dir, name, "postmaster.pid"))
		if _, err := fmt.Sscan(string(text), &pid); err == nil {
			pids[name] = []int{pid}
		}
	}
	return pids
}

func (p *postgres) url() string {
	return "postgres://peers@" + loopback(p.port) + "/postgres?sslmode=disable"
}

func (p *postgres) connect(int) (connection, error) {
	open, err := pgx.Connect(context.Background(), p.url())
	return postgresConnection{open}, err
}

type postgresConnection struct{ *pgx.Conn }

func (c postgresConnection) create(objects []object) error {
	row := func(i int) ([]any, error) { return []any{objects[i].key, objects[i].body}, nil }
	_, err := c.CopyFrom(context.Background(),
		pgx.Identifier{"objects"}, []string{"key", "body"}, pgx.CopyFromSlice(len(objects), row))
	return err
}

func (c postgresConnection) read(keys []int) ([]object, error) {
	const query = "select key, version, body from objects where key = any($1) order by key"
	rows, _ := c.Query(context.Background(), query, keys) // The rows report its error.
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (found object, err error) {
		err = row.Scan(&found.key, &found.version, &found.body)
		return found, err
	})
}

func (c postgresConnection) commit(first, second object, third []byte) error {
	_, err := c.Exec(context.Background(), "call transact($1, $2, $3, $4, $5, $6, $7)",
		first.key, first.version, first.body, second.key, second.version, second.body, third)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == serializationFailure {
		return errConflict
	}
	return err
}

func (c postgresConnection) close() error {
	return c.Close(context.Background())
}
