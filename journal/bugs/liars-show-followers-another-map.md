# Liars had an honest leader replaced by showing followers another map

**Found by** seed 515 of the whole validators at sites.

Four seats were at one site and three at another, with the leader among the three. By the true distances a move gained 7.8 ms, just under the margin of 8. A liar's twin sent two followers another
survey, by which the move was worthwhile. They waited 3 s for a leader that had never seen that survey, and complained. A complaint stands for the whole term, so one liar's wish then ended it.

**The fix.** A survey also says which seats its sender finds better placed than the leader. A follower complains only if a quorum says so. Then f + 1 honest seats have told the leader the same,
and it hands over on their word, in a planned change. One of any f + 1 is honest, so the move is as well witnessed as one by the leader's own map.

A follower could instead have demanded a gain that no f surveys can undo. On four sites two false surveys undo any gain, so a liar in Virginia would have led for ever.

A liar that is truly better placed can still tell the leader alone that it is unwilling. It then gets, by an unplanned change, the lead that it could have had by a planned one.

**Test:** `TestLiarsCannotTurnFollowersAgainstALeaderByShowingThemAnotherMap`.
