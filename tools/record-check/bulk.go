package main

import (
	"math/rand/v2"
	"slices"
	"sync"
)

const (
	mostInOneCommit = 20000 // a transaction with more writes is always sent in parts
	writesInAPart   = 5000
)

// job runs one batch job, in a folder of its own that it deletes in the end.
func (l *Load) job(kind string) {
	holder := Obj{ID: l.newID()}
	if l.commit([]Obj{holder, {ID: l.shelf, Edit: true, Add: []U{holder.ID}}}, nil).Err != "" {
		return
	}
	l.learn(l.read("read", []U{holder.ID}, 0, "").Objs, 0)
	size := int(between(Micros(l.options.JobSize/2), Micros(l.options.JobSize)))
	say("job %s of %d objects below %d", kind, size, holder.ID)
	switch kind {
	case "parts":
		l.importAndReorganize(holder.ID, size)
	case "folders":
		l.deleteFolders(holder.ID, size)
	case "wide":
		l.replacePictures(holder.ID, min(size, mostInOneCommit)/2)
	default:
		panic("unknown job " + kind)
	}
	l.rest(between(0, l.grace.Load()))
	l.detached(holder.ID, pick(l.homes), l.commit([]Obj{{ID: l.shelf, Edit: true, Drop: []U{holder.ID}}}, nil).TID)
}

// manyIDs gives ids in order or shuffled, and notes them for the last reads.
func (l *Load) manyIDs(count int) []U {
	ids := l.ids(count)
	if chance(0.5) {
		rand.Shuffle(count, func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	}
	l.lock.Lock()
	defer l.lock.Unlock()
	l.all = append(l.all, ids...)
	return ids
}

// tree makes new objects, of which the first reaches all.
func tree(ids []U, fanout int, parentPointers bool) []Obj {
	objects := make([]Obj, len(ids))
	for i, id := range ids {
		if objects[i].ID = id; i > 0 {
			parent := &objects[(i-1)/fanout]
			if parent.Refs = append(parent.Refs, id); parentPointers {
				objects[i].Refs = []U{parent.ID}
			}
		}
	}
	return objects
}

// writeWatched commits while a reader samples the objects, which must all change at one TID. It gives the TID, or 0.
func (l *Load) writeWatched(objects []Obj) U {
	done := make(chan bool)
	defer close(done)
	l.spawn(func() {
		for {
			select {
			case <-done:
				return
			default:
				var ids []U
				for range 30 {
					ids = append(ids, pick(objects).ID)
				}
				l.read("read", ids, 0, "")
				sleep(between(0, 100*milli))
			}
		}
	})
	return l.write(nil, objects...)
}

// comeBack has operators and editors return to what a job's commit may have detached.
func (l *Load) comeBack(tid U, ids []U) {
	if tid == 0 {
		return
	}
	if chance(15 * l.options.Undos) {
		l.undoLater(tid, true)
	}
	for range 10 {
		l.detached(pick(ids), pick(l.homes), tid)
	}
}

// importAndReorganize creates a tree in one transaction. A second rewrites all of it, and moves or drops some subtrees.
func (l *Load) importAndReorganize(holder U, size int) {
	ids := l.manyIDs(size)
	if l.writeWatched(append(tree(ids, pick([]int{3, 40, 1000}), chance(0.3)), with(l.get(holder), ids[0]))) == 0 || !l.rest(between(0, l.grace.Load())) {
		return
	}
	objects := make([]Obj, size)
	for i, id := range ids {
		objects[i] = l.get(id)
	}
	var dropped []U
	for share, i := pick([]float64{0.001, 0.05, 0.5}), 0; i < size; i++ {
		objects[i].Refs = slices.DeleteFunc(objects[i].Refs, func(id U) bool {
			drop := chance(share)
			if drop {
				dropped = append(dropped, id)
			}
			return drop
		})
	}
	for _, id := range dropped {
		if target := &objects[rand.IntN(size)]; chance(0.7) {
			target.Refs = append(target.Refs, id)
		}
	}
	l.comeBack(l.writeWatched(objects), append(dropped, ids[0]))
}

// deleteFolders fills many folders, and then has four clients delete them, one in each commit.
func (l *Load) deleteFolders(holder U, size int) {
	each := pick([]int{20, 200, 2000})
	var tops []U
	for batch := range slices.Chunk(l.manyIDs(size), 4000) {
		objects := []Obj{l.get(holder)}
		for ids := range slices.Chunk(batch, each) {
			objects[0].Refs = append(objects[0].Refs, ids[0])
			objects = append(objects, tree(ids, 50, chance(0.2))...)
		}
		if l.stopping.Load() || l.write(nil, objects...) == 0 {
			break
		}
		tops = objects[0].Refs
	}
	var clients sync.WaitGroup
	for share := range slices.Chunk(tops, len(tops)/4+1) {
		clients.Add(1)
		go func() {
			defer clients.Done()
			for _, top := range share {
				if tid := l.commit([]Obj{{ID: holder, Edit: true, Drop: []U{top}}}, nil).TID; chance(30 / float64(len(tops))) {
					l.detached(top, pick(l.homes), tid)
				}
			}
		}()
	}
	clients.Wait()
}

// replacePictures makes one flat folder of pages that share pictures. Each later commit changes a reference of every page.
func (l *Load) replacePictures(holder U, count int) {
	ids := l.manyIDs(2 * count)
	pages, pictures := ids[:count], ids[count:]
	objects := []Obj{with(l.get(holder), pages...)}
	for i := range count {
		objects = append(objects, Obj{ID: pages[i], Refs: []U{pictures[i], pick(pictures)}}, Obj{ID: pictures[i]})
	}
	for round := 0; round < 4; round++ {
		tid := l.writeWatched(objects)
		if l.comeBack(tid, pictures); tid == 0 || !l.rest(between(0, l.grace.Load()/3)) {
			return
		}
		objects = nil
		for _, id := range pages {
			page, other := l.get(id), l.get(pick(pages))
			if len(page.Refs) > 0 && len(other.Refs) > 0 {
				page.Refs[rand.IntN(len(page.Refs))] = pick(other.Refs)
			}
			objects = append(objects, page)
		}
	}
}
