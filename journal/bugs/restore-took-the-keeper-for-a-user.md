# On a migrated site, `winnow-zodb restore` lost comments and history

**Found by** an independent tester (a model), in the fix of [restore-turned-back-a-live-object](restore-turned-back-a-live-object.md). No release had it.

**How it showed.** A Plone site was migrated, and a folder was deleted and restored before `--release`. The page's comment was gone, its old versions raised errors, and it could not be saved again. Each part was named as one "which other items use too".

**Cause.** `SiteUse` calls a part shared if a walk up its referrers meets the root. A migration's keeper hangs from the root and reaches every migrated object, so all parts were shared. No test restored on a migrated site.

**Fix.** The walk ends at the keeper, through which all the anchors hang.

| option | verdict |
| --- | --- |
| Walk only through ZODB's records | It reads every referrer, and an anchor has a whole commit's references |
| Refuse until `--release` | A site with a mounted database never releases |
| **End at the keeper** | Chosen. Two reads, and the chain of anchors is remembered once it has been walked |

**What is left.** The keeper exists because a mounted database may refer to any object. The restore cannot see such a use, here or on any other site.

**Test.** `test_the_keeper_does_not_count_as_a_user_of_an_items_parts`, which also checks that an object which is really shared stays as it is.
