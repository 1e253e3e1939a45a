package pb

// LeadershipBucketCount is the number of PollVersionsRequest.BucketDigests.
const LeadershipBucketCount = 64
