package clusterversion

// GuardBesideIngest is pb.Mutation.IgnoresSegment.
var GuardBesideIngest = Feature{Name: "a unique guard that ignores an ingest", MinVersion: 6}

// DualPasswordHashes is an account that stores the hashes of both authentication plugins.
var DualPasswordHashes = Feature{Name: "a password for both authentication plugins", MinVersion: 6}
