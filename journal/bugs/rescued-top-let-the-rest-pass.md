# A top that came back let the rest of its detach pass the sweep limit

- **Found by** seed 11018, the first time that seeds above 10,000 were run on this code.
- **How it showed.** The sweep of a large group was to be tried again, after the limit had been high for a while. Meanwhile its top was linked again without its children, and the limit lowered. The children were reclaimed unasked.
- **Cause.** Such a sweep takes the group's members without reading them, and looked up the commit's size in the top's mark. That mark was gone, so the size was 0.
- **Fix.** A group is taken whole only while its top has that commit's mark. Otherwise an ordinary search follows, which reads each member's own.
- **Test.** `EarlySweepStoriesTest.aSweepThatIsTriedAgainAfterItsTopCameBackKeepsToTheLimit`. Two simpler stories passed without the fix, since a pause drops such a job and a lost call stays inside it.
