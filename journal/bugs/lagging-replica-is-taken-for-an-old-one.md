# A store's objection to a replica that only lagged had lasting effects

- **Found by** an outside reading of the commit path, as two leads. Both showed in the simulated rig.
- **It showed** in two ways. A candidate that had once lost a race could not lead later, for as long as some other group was down, so its shard could stop.
  And a node that was cut off from most of its panel was handed the lead after it had lagged, which stalled the shard for over a second.
- **Causes:** only a new timeline ended a candidate's doubt, and a doubted one waits for all other groups. And any objection counted as a sign that the panel was back.
- **Fix:** the doubt also ends once the replica has applied an entry of a later leader. It then asks and seals its panel like any other. What a leader finds still lasts until a new timeline.
  An objection to a replica that does not lead says nothing about the rest of its panel.
- **Cost:** none.
- **Tests:** `TestACandidateThatOnlyLaggedLeadsLaterBesideAStoppedShard` and `TestANodeThatLacksItsPanelIsNotHandedTheLeadAfterItHasLagged`.
