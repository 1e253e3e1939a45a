package clusterversion

// GuardBesideIngest is pb.Mutation.IgnoresSegment.
var GuardBesideIngest = Feature{Name: "a unique guard that ignores an ingest", MinVersion: 6}

// DualPasswordHashes is an account that stores the hashes of both authentication plugins.
var DualPasswordHashes = Feature{Name: "a password for both authentication plugins", MinVersion: 6}

// VerificationJobs is pb.JobKind_JOB_KIND_INDEX_VERIFY.
var VerificationJobs = Feature{Name: "index verification as a job", MinVersion: 6}
