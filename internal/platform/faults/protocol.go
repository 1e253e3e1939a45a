package faults

import "time"

// The control endpoints on a node's HTTP server.
const (
	// StatePath accepts a State by PUT, which replaces the previous one.
	StatePath = "/faults/state"
	// TriggersPath accepts a list of Trigger by PUT, which replaces the previous list and resumes
	// every paused goroutine.
	TriggersPath = "/faults/triggers"
	// PointsPath returns a map from point name to PointStatistics by GET.
	PointsPath = "/faults/points"
	// PowerLossPath discards unsynced writes and kills the process on POST. It sends no response.
	PowerLossPath = "/faults/power-loss"
)

// SequenceHeader numbers the PUT requests to one path. A request is ignored if one with a higher number
// was applied: those that queue up while the process is stopped are handled in any order.
const SequenceHeader = "Fault-Sequence"

// The environment variables that a process reads at startup.
const (
	// DisabledSafeguardsVariable holds comma-separated Safeguard names.
	DisabledSafeguardsVariable = "RANGEFILL_DISABLED_SAFEGUARDS"
	// StateVariable holds the first State in JSON.
	StateVariable = "RANGEFILL_FAULT_STATE"
	// TriggersVariable holds a JSON list of Trigger.
	TriggersVariable = "RANGEFILL_FAULT_TRIGGERS"
)

// State is the set of lasting faults of one process. The zero value is a healthy process.
type State struct {
	// Links holds the faults of connections that this process dials, by remote address.
	Links map[string]Link `json:"links,omitempty"`
	// PacketLossAddresses lists remote addresses whose packets the kernel drops on every socket of
	// this process. It reaches connections that bypass WrapConn, such as those between etcd peers.
	PacketLossAddresses []string      `json:"packet_loss_addresses,omitempty"`
	Requests            RequestFault  `json:"requests"`
	Disk                DiskFault     `json:"disk"`
	ClockOffset         time.Duration `json:"clock_offset"`
}

// Link holds the faults of the connections to one address.
type Link struct {
	IsSendBlocked    bool          `json:"is_send_blocked"`
	IsReceiveBlocked bool          `json:"is_receive_blocked"`
	SendDelay        time.Duration `json:"send_delay"`
}

// RequestFault delays and duplicates outgoing gRPC requests, and duplicates frames, of rangefill's own services.
type RequestFault struct {
	// MethodSuffix restricts the fault to matching methods, such as "Bulk/Ingest".
	MethodSuffix string `json:"method_suffix"`
	// A unary request is held with DelayProbability, and is delivered even if its caller gives up.
	DelayProbability     float64 `json:"delay_probability"`
	DuplicateProbability float64 `json:"duplicate_probability"`
	// A held or duplicated request is delivered after a uniform delay in [MinDelay, MaxDelay].
	MinDelay time.Duration `json:"min_delay"`
	MaxDelay time.Duration `json:"max_delay"`
}

// DiskFault holds the faults of every file system returned by WrapFS.
type DiskFault struct {
	// IsHung blocks every write and sync.
	IsHung    bool          `json:"is_hung"`
	SyncDelay time.Duration `json:"sync_delay"`
	// IsSpaceLimited makes writes fail with ENOSPC once they have consumed AvailableBytes.
	IsSpaceLimited bool  `json:"is_space_limited"`
	AvailableBytes int64 `json:"available_bytes"`
	// WriteBytesPerSecond, unless 0, is the bandwidth that all files of the process share.
	WriteBytesPerSecond int64 `json:"write_bytes_per_second"`
}

// Action is what a Trigger does to the goroutine that reaches its point.
type Action string

// The actions of a Trigger.
const (
	// ActionPause blocks the goroutine, ignoring its context, until the triggers are replaced.
	ActionPause Action = "pause"
	// ActionSleep blocks the goroutine for Trigger.Duration or until its context ends.
	ActionSleep Action = "sleep"
	// ActionStop sends SIGSTOP to the process.
	ActionStop Action = "stop"
	// ActionCrash discards unsynced writes and sends SIGKILL to the process.
	ActionCrash Action = "crash"
	ActionPanic Action = "panic"
	// ActionError makes Reach return an error.
	ActionError Action = "error"
	// ActionCancel makes Reach return context.Canceled.
	ActionCancel Action = "cancel"
)

// Trigger attaches an action to the points whose name starts with Point.
type Trigger struct {
	Point  string `json:"point"`
	Action Action `json:"action"`
	// SkipCount is the number of visits that pass before the action first runs.
	SkipCount int `json:"skip_count"`
	// MaxCount is the number of times that the action runs. 0 = no limit.
	MaxCount int           `json:"max_count"`
	Duration time.Duration `json:"duration"`
}

// PointStatistics counts the visits to one point since the process started.
type PointStatistics struct {
	VisitCount  int `json:"visit_count"`
	ActionCount int `json:"action_count"`
}
