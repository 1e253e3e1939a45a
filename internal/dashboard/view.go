package dashboard

import (
	"cmp"
	"fmt"
	"slices"

	"rangefill/internal/admin"
	"rangefill/internal/backfill/queue"
	"rangefill/internal/node"
)

const (
	maxFinishedJobCount = 10
	maxCellCount        = 256
)

// view is everything that the page shows. Only Error is set if the cluster did not answer.
type view struct {
	Error      string              `json:"error"`
	Version    string              `json:"version"`
	RangeCount uint64              `json:"range_count"`
	Jobs       []jobView           `json:"jobs"`
	Nodes      []nodeView          `json:"nodes"`
	Points     []point             `json:"points"`
	Events     []queue.EventStatus `json:"events"`
}

// jobView has maps in place of the lists of subtasks and events.
type jobView struct {
	queue.JobStatus
	Maps []keyspaceMap `json:"maps"`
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

func makeView(status *admin.Status, jobs []*queue.JobStatus, history *history) *view {
	result := &view{Error: status.Warning, Version: node.GetVersion(), RangeCount: status.RangeCount, Points: history.points, Events: slices.Clone(history.nodeEvents)}
	claims := map[string][]string{}
	finishedCount := 0
	for _, job := range slices.Backward(jobs) {
		if job.IsFinished() {
			if finishedCount++; finishedCount > maxFinishedJobCount {
				continue
			}
		}
		for _, subtask := range job.ActiveSubtasks {
			claims[subtask.Worker] = append(claims[subtask.Worker], fmt.Sprintf("%s %d (token %d)", subtask.Phase, subtask.ID, subtask.FencingToken))
		}
		for _, event := range job.Events {
			if event.Kind != queue.ClaimEventKind {
				event.Message = fmt.Sprintf("job %d: %s", job.ID, event.Message)
				result.Events = append(result.Events, event)
			}
		}
		summary := jobView{JobStatus: *job, Maps: makeMaps(job.Subtasks)}
		summary.Subtasks, summary.ActiveSubtasks, summary.Events = nil, nil, nil
		result.Jobs = append(result.Jobs, summary)
	}
	slices.SortStableFunc(result.Events, func(left, right queue.EventStatus) int { return left.Time.Compare(right.Time) })
	result.Events = keepLast(result.Events, maxEventCount)
	for _, member := range status.Nodes {
		problem := member.Store.GetProblem()
		if member.State != "alive" {
			problem = member.State
		}
		result.Nodes = append(result.Nodes, nodeView{NodeStatus: member, Problem: problem, Claims: claims[member.Name]})
	}
	return result
}

func makeMaps(allSubtasks []queue.SubtaskStatus) []keyspaceMap {
	var result []keyspaceMap
	for _, phase := range []string{"scan", "combine", "ingest", "validate"} {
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
