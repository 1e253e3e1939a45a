package clusterversion

// GuardBesideIngest is pb.Mutation.IgnoresSegment.
var GuardBesideIngest = Feature{Name: "a unique guard that ignores an ingest", MinVersion: 6}
