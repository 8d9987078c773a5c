package winnow.testkit.chaos.check;

/** What the documents promise to a client, in the pieces that the checker tests. */
public enum Promise {
  KEPT_IN_WINDOW("1  nothing is reclaimed while reachable, or inside its window"),
  WHOLE_BELOW("1  what is not reclaimed has everything below it"),
  SNAPSHOT_READABLE("1  a snapshot is readable for a window"),
  DEAD_REFUSED("2  a commit that names a reclaimed or uncreated object is refused"),
  READS_EXACT("3  a read shows exactly the acknowledged commits up to its TID"),
  READS_FRESH("3  the newest state includes all that was acknowledged or read before"),
  REFERENTS_AS_ASKED("3  a fetch brings only referents, each once and within its bounds"),
  TID_ORDER("3  TIDs are distinct, and in real-time order"),
  SERIAL("3  every version that a commit names is current at its TID"),
  AT_MOST_ONCE("3  a request id has one outcome, however often it is sent"),
  REFUSALS_JUSTIFIED("3  every refusal has the cause that it names"),
  FINISH_SUCCEEDS("3  a prepared transaction finishes, unless it is aborted or its lease ends"),
  IDS_UNIQUE("3  no id is handed out twice"),
  ANALYSED_ONCE("3  referrers are exact at their analysed TID"),
  STAYS_RECLAIMED("4  a reclaimed object never comes back"),
  NOTHING_SKIPPED("4  in the end every orphan is gone, and all else is there"),
  COUNTED_ONCE("4  the status counts each reclaimed object and byte once"),
  JUDGED_EXACTLY("4  in the end the judge counts exactly the reachable objects"),
  NEVER_BACK("4  the analysed TID and the counts never go back"),
  AUDITS_CLEAN("4  audits find nothing, and no safety alarm is raised"),
  TIMELY("5  an orphan goes within 10 minutes, or the status says that it lags"),
  SPACE_RETURNED("5  in the end the stores hold only what is live, and the space is back"),
  CONTROLS_OBEYED("-  a pause, a hold or a longer window keeps what it should"),
  CONTROLS_LAST("-  setting or lifting one of those lasts"),
  EXPLAINS_TRULY("-  an explanation gives a true fate and a real path"),
  PREVIEWS_TRULY("-  a preview counts only orphans, and hides none"),
  EXPORT_IS_A_SNAPSHOT("-  an export is exactly one fresh snapshot"),
  FEED_EXACT("-  the change feed has every commit's ids, in order, each once"),
  BACKUP_RESTORES("-  a backup catches up, and restores exactly each TID that it covers"),
  CLIENT_CARRIES_ON("-  the Java client fails no call while the cluster commits"),
  RECOVERS("-  the cluster is healthy again after each fault");

  final String text;

  Promise(String text) {
    this.text = text;
  }
}
