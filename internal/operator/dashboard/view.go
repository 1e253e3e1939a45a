package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/meta/events"
	"rangefill/internal/operator/admin"
)

const (
	// maxFinishedJobCount applies to each kind and final state separately.
	maxFinishedJobCount = 10
	// maxEventCount applies to the events of jobs and to those of the cluster separately.
	maxEventCount = 200
	maxCellCount  = 256
)

// view is everything that the page shows. If Error is set, only Points is current.
type view struct {
	Error                 string               `json:"error"`
	Version               string               `json:"version"`
	RangeCount            uint64               `json:"range_count"`
	RangeProblems         []admin.RangeProblem `json:"range_problems"`
	UnavailableRangeCount uint64               `json:"unavailable_range_count"`
	DataProblems          []notice             `json:"data_problems"`
	Binlog                *admin.BinlogStatus  `json:"binlog,omitempty"`
	Jobs                  []jobView            `json:"jobs"`
	Nodes                 []nodeView           `json:"nodes"`
	Points                []point              `json:"points"`
	Events                []events.Event       `json:"events"`
}

// jobView has maps in place of the lists of subtasks and events.
type jobView struct {
	queue.JobStatus
	Maps []keyspaceMap `json:"maps"`
	// IndexChanges says what has become of the indexes of a finished build.
	IndexChanges []notice `json:"index_changes,omitempty"`
}

// keyspaceMap shows the subtasks of one phase in key order.
type keyspaceMap struct {
	Phase        string `json:"phase"`
	SubtaskCount int    `json:"subtask_count"`
	Cells        []cell `json:"cells"`
}

// cell covers one subtask, or several adjacent ones.
type cell struct {
	StartKey     string `json:"start_key"`
	DoneCount    int    `json:"done_count"`
	RunningCount int    `json:"running_count"`
	PendingCount int    `json:"pending_count"`
	// Worker holds one of the running subtasks.
	Worker string `json:"worker"`
}

type nodeView struct {
	admin.NodeStatus
	// Problem is empty for a healthy node.
	Problem string `json:"problem"`
	// Claims are those that a worker's lease holds.
	Claims []string `json:"claims"`
}

func makeView(state clusterState, points []point) *view {
	result := &view{
		Version: node.GetVersion(), Points: points, RangeCount: state.status.RangeCount, Binlog: state.status.Binlog,
		UnavailableRangeCount: state.status.UnavailableRangeCount, RangeProblems: state.status.RangeProblems, DataProblems: listDataProblems(state.status),
	}
	if state.err != nil {
		result.Error = state.err.Error()
	}
	claims, finishedCounts, indexes := map[string][]string{}, map[string]int{}, mapIndexesByKeyspace(state.status.Tables)
	for _, job := range slices.SortedStableFunc(slices.Values(state.jobs), func(left, right *queue.JobStatus) int { return getEndTime(right).Compare(getEndTime(left)) }) {
		if job.IsFinished() {
			if finishedCounts[job.Kind+job.State]++; finishedCounts[job.Kind+job.State] > maxFinishedJobCount {
				continue
			}
		}
		for _, subtask := range job.ActiveSubtasks {
			claims[subtask.Worker] = append(claims[subtask.Worker], fmt.Sprintf("%s %d (token %d)", subtask.Phase, subtask.ID, subtask.FencingToken))
		}
		for _, event := range job.Events {
			if event.Kind != queue.ClaimEventKind {
				result.Events = append(result.Events, events.Event{Time: event.Time, Kind: event.Kind, Message: fmt.Sprintf("job %d: %s", job.ID, event.Message)})
			}
		}
		summary := makeJobView(job, indexes)
		summary.Events = nil
		result.Jobs = append(result.Jobs, summary)
	}
	compareTimes := func(left, right events.Event) int { return left.Time.Compare(right.Time) }
	slices.SortStableFunc(result.Events, compareTimes)
	result.Events = append(keepLast(result.Events, maxEventCount), keepLast(state.events, maxEventCount)...)
	slices.SortStableFunc(result.Events, compareTimes)
	for _, member := range state.status.Nodes {
		problem := member.Store.GetProblem()
		if member.State != "alive" {
			problem = strings.TrimSuffix(member.State+": "+member.Problem, ": ")
		}
		if !member.IsAlive {
			member.Store = nil // Its last report is outdated.
		}
		result.Nodes = append(result.Nodes, nodeView{NodeStatus: member, Problem: problem, Claims: claims[member.Name]})
	}
	return result
}

// makeJobView takes the result of mapIndexesByKeyspace.
func makeJobView(job *queue.JobStatus, indexes map[uint32]currentIndex) jobView {
	result := jobView{JobStatus: *job, Maps: makeMaps(job.Subtasks)}
	result.Subtasks, result.ActiveSubtasks = nil, nil
	if job.State == "public" {
		result.IndexChanges = listIndexChanges(job, indexes)
	}
	return result
}

func makeMaps(allSubtasks []queue.SubtaskStatus) []keyspaceMap {
	var result []keyspaceMap
	for _, phase := range []string{"survey", "count", "probe", "scan", "combine", "load", "ingest", "validate"} {
		subtasks := slices.DeleteFunc(slices.Clone(allSubtasks), func(subtask queue.SubtaskStatus) bool { return subtask.Phase != phase })
		if len(subtasks) == 0 {
			continue
		}
		slices.SortStableFunc(subtasks, func(left, right queue.SubtaskStatus) int { return cmp.Compare(left.StartKey, right.StartKey) })
		cells := make([]cell, min(len(subtasks), maxCellCount))
		for index, subtask := range subtasks {
			cell := &cells[index*len(cells)/len(subtasks)]
			cell.StartKey = cmp.Or(cell.StartKey, subtask.StartKey)
			switch subtask.State {
			case "done":
				cell.DoneCount++
			case "running":
				cell.RunningCount++
				cell.Worker = subtask.Worker
			default:
				cell.PendingCount++
			}
		}
		result = append(result, keyspaceMap{Phase: phase, SubtaskCount: len(subtasks), Cells: cells})
	}
	return result
}
