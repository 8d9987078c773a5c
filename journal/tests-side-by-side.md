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
