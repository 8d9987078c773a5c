# A dead ring waited for a live list's new ranks

- **Found by** an independent tester (a model), on real processes under a sweep limit that could bind.
- **How it showed.** While a live list of 150,000 links was given new ranks, a ring of 200 that referred to a document at the list's end went 59 s after its window. With 600,000 links it took 147 s.
- **Causes.** A counting sweep that meets an older one's claim waits, unless it can show that the referent is reachable. Three things kept it from that.
  1. After one dead referent it asked for no proof.
  2. The climb from the ring was given up for a sift, which went down to the document and up into the claim. The referent in hand was then the ring, for which there is no proof.
  3. The proof goes depth first, and went from the document into the dead ring. It gives up after so long a dead end.
- **Fix.** At every fourth attempt, a sweep that would wait first climbs from that referent alone, with no sift and with the proof. The proof leaves out what the sweep has found dead.

| option | why not |
| --- | --- |
| Ask for the proof at a claim, even after a dead referent | It was built first, and the test still failed, for the second cause |
| Do so at every attempt | In a history most claims are on the dead, and each waiting sweep would walk there again and again. Not measured |
| Mark a lowering's claims, so that nobody waits for them | The count would walk what the search had left, a level at a time. Not built |

- **Measured** with the tester's script and 150,000 links, in one run: the two rings went after 9 and 11 s.
- **Cost.** One more climb and proof at every fourth attempt of a sweep that waits.
- **Not covered, by reading.** A tangle that only a sift can decide, and that refers into such a list, still waits for the 64th attempt.
- **Test.** `SlowShapesTest.aRingThatRefersDeepIntoAListThatIsGivenNewRanks`, which fails without the second climb, and without the change to the proof.
