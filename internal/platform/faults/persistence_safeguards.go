package faults

// Without DurableRangeState, a replica does not save the changes that a transactional command makes to its pb.RangeState.
const DurableRangeState Safeguard = "durable_range_state"
