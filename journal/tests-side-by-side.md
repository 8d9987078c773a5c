# Tests side by side

`.ci/run` took 45 minutes on 32 cores, most of them idle: Maven tests one module after another, and only two modules ran any tests together.

## Options

| option | why not, or what it gave |
| --- | --- |
| `mvn -T` | Not tried. A module waits for its dependencies' tests, and the slow modules form one chain |
| one Maven for each module | Not tried. Surefire's forks take whole classes, and nothing shares the cores among modules. Four classes would have to be cut up by hand, and again as they grow |
| a JVM for each class | Not tried. 240 JVMs would each compile the simulator again, which a small machine cannot afford |
| a small runner on JUnit's launcher (chosen) | 12 min 44 s for all of `.ci/run` from a fresh clone, 91 s of it building; 2,649 tests; 213 minutes of CPU. The 32 cores were shared with other builds |

Short classes share a fork. A long class runs in several, and each test goes to the fork that first creates its file, so nobody has to know how long each test takes.
Tests on simulated time run under `nice`, since only the others have deadlines. For the 151 classes that both ran, Surefire and the runner count the same 2,076 tests.

Nodes still plan for 80% of the machine's memory, because a smaller plan would change their collector and limits, and so what is tested.
They take far less: the whole machine peaked at about 83 GiB of 125. The number of forks is bounded by memory as well as by cores.

## Who gets the cores

At 4,555 tests the run took 24 minutes here and 32 on CI's machine, where tests of real clusters failed.

**`nice` had done nothing for them.** This kernel shares the cores equally among sessions (`sched_autogroup_enabled`), and niceness counts only within one. On one core, a process at niceness 19 in a session of its own got 4.45 s in 10, and each of four at niceness 0 in a shared session got 1.27 s.
Every node has its own session, but all 25 forks shared the runner's. So the tests' own clients, their browsers and every test of Ratis together weighed as much as one of perhaps 80 nodes.
Each fork on real time now has its own session. The simulated ones stay in the runner's, at niceness 19, so they yield under either kind of kernel. A real fork is given four cores, where it had three: one with 13 nodes averaged 2.2 on crowded cores.

The same holds for users: on such a kernel, the `nice` with which `up` starts a collector does not put its store first.

Pinning each fork to four cores was not tried. Its nodes would plan for one core each, and no test would have several lanes.

## Compiling was most of the work

CPU seconds, from one run each on crowded cores. "Later" multiplies the optimizing compiler's four thresholds by ten.

| tests | default | quick compiler only | later | other |
| --- | --- | --- | --- | --- |
| `OperatorCommandsTest`, with its 13 nodes | 374, 393 | **179** | | |
| 52 short stories | 131 | 47 | **53** | 126 with the serial collector and huge pages |
| `PlanStoriesTest`, five long ones | 145 | stopped, with three done when the others had ended | **112** | 111 at a hundred times |
| 17 mutants | 184 | 110 | 119 | **103**: later, and sharing the libraries' classes |

So the simulated forks compile later, and those of `cli` and `server` give their nodes, commands and builds only the quick compiler. The fault runs and benchmarks in `testkit` keep the flags that users have.
Each earlier release is now built once, in `target/releases`. Before, each fork built those that it needed.

Deleting the mutants outside the safety rule, the gate and durability would save more, and has not been done. Nor has the whole run been timed after each of these changes.

## Ports

A probe finds a port free while its node starts or is down. Giving each fork a range would not keep two checkouts apart, and a network namespace for each needs privileges.
So `FreePorts` listens on a guard port for each block, which the kernel gives to one process and takes back when that dies.

## What went wrong

- The first runner took class names from the source files. Seven files had been renamed without their classes, and it failed on them. It now reads the compiled classes, as Surefire does.
- A module gave Surefire a system property, which the runner's forks lacked, and a test timed out. It looked like load. The runner now refuses a module with such settings.

## A small machine

Two cores get one fork of each kind. Twelve of the heaviest classes took 48 minutes there with the build, and 69 of CPU, while other work shared the two cores.
No test missed a deadline. The whole suite has not been timed on two cores, where it is bound by CPU and gains little: expect over an hour.
`ReleaseTest`, `ContinuousBackupTest` and `MutantTest` cost the most.

## The forks on real time were the limit

At 4,663 tests, `.ci/run` took 24 minutes on 32 idle cores. The recorded durations show why:

| tests | their durations, summed | forks | least time |
| --- | --- | --- | --- |
| on real time | 9,681 s, of which the Python tests have 2,815 | 8 | 20 minutes |
| on simulated time | 6,434 s | 15 | 7 minutes |

Neither the order nor the longest class was the limit: long classes were already divided, and went first. For the last half of the run, only eight forks were left, and most of their tests wait for a cluster of four or five nodes.

| option | verdict |
| --- | --- |
| Three cores for each fork again | No. That crowds the heavy tests at all times, also while the simulated ones run |
| A weight for each class | No. It would be kept by hand, since nodes leave their fork's process tree and their CPU is not counted there |
| Class-data sharing for short-lived nodes | Not tried. It needs jars, and the Java tests' nodes run from folders of classes |
| **Up to 15 forks, while the cores are idle** | Chosen. A fork beyond the eighth starts only after 5 s in which all cores together were under 60% busy. So no such fork starts on a machine as busy as the first eight already bear |

The linters, the build of `tools/peers` and the installation of the Python tools now run beside the Java build. Before, the first eight forks all waited for that installation.

**The gain on an idle machine has not been measured.** The sums suggest about 16 minutes with the build, but beside a little other work a run had done 85% of its classes after 21. So the target of 15 is probably missed. One run of 4,721 tests took 29 minutes after its build, on cores that other work kept full. There it had eight forks on real time whenever we looked, as it should.
