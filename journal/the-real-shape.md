# The real shape

**The problem.** The benchmark's burst was the judge's easiest case: one commit, one component, and hardly a live object whose support lies in the set. An independent tester (a model) showed that [three ordinary shapes](bugs/judge-goes-one-at-a-time.md) take paths that the benchmark never ran.

## The shape

`bench burst --documents` keeps the old burst's trunk, ids, bodies and load, and changes its branches.

| part | for 50 million | why |
| --- | --- | --- |
| Documents of 30 objects, with parent pointers only inside them | 1.65 million components | No climb from one of them decides another |
| A picture in each, which a live page also has, in the oldest of 20 revisions | 1.67 million pictures, under 33 million revisions | The document is nearer to the root, so it holds the picture's support |
| One object in ten refers to a random live object, as before | 5 million references | Nearly a quarter hit a revision or a picture, so parts of the chains rest on the set too |

We kept the old shape as the default, since older releases' benchmarks do not know the new one. Every reference is still computed from an object's number, so the model needs no memory.
The benchmark now prints `verdict_s` and `caught_up_s`, which earlier runs had to take from the nodes' logs.

**Before any change,** 300,000 objects of this shape had their verdict after 33.8 s, with 226,000 ranks lowered. That was one run, with 32 partitions and three collectors on four crowded cores. At that rate 50 million would take an hour and a half.

## The questions for 64 machines

One machine cannot answer these, since its round trips cost next to nothing and it cannot hold 200 million objects beside the load.

1. With 256 partitions and one core for each collector, how long does the verdict on 50 million of this shape take, and what binds it?
2. How fast does the judge then catch up under 4,000 commits a second?
3. Do the changes to pacing and to the removal of dead rows keep the time to space, and what do commits pay?
