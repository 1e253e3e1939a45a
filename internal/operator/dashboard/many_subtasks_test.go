package dashboard

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
)

func TestViewOfManySubtasksStaysSmall(t *testing.T) {
	status := admin.Status{RangeCount: 400_000}
	for index := range 360 {
		status.Nodes = append(status.Nodes, admin.NodeStatus{Name: fmt.Sprint("store-", index), State: "alive", IsAlive: true, Store: &admin.StoreStatus{}})
	}
	job := &queue.JobStatus{State: "running"}
	for index := range 50_000 {
		state := []string{"done", "pending"}[index%2]
		job.Subtasks = append(job.Subtasks, queue.SubtaskStatus{Phase: "scan", State: state, StartKey: fmt.Sprintf("%d%05d", index%2, index)})
	}
	encoded, err := json.Marshal(makeView(clusterState{status: status, jobs: []*queue.JobStatus{job}}, nil))
	require.NoError(t, err)
	require.Less(t, len(encoded), 256<<10)
}
