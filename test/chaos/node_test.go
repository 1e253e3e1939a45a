package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/platform/faults"
)

const controlTimeout = time.Second

var controlClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// nodeController restarts one node whenever it exits, as a service manager does, and keeps the
// active faults applied to its current process. Faults may overlap.
type nodeController struct {
	localcluster.Node
	cluster      *testCluster
	lastSequence atomic.Uint64

	// processMutex is held while the process is launched, signalled or kept down.
	processMutex sync.Mutex
	// launchEnvironment applies to later launches.
	launchEnvironment []string
	isExitExpected    bool
	pauseCount        int
	// logOffset is the length of the log when the current process was launched.
	logOffset int

	stateMutex   sync.Mutex
	activeFaults []*func(*faults.State)
	// appliedPID is the process that has activeFaults, or 0.
	appliedPID int
}

func (controller *nodeController) superviseProcess() {
	cluster := controller.cluster
	for cluster.sleep(2 * pollInterval) {
		controller.processMutex.Lock()
		if cluster.GetPID(controller.Name) == 0 {
			contents, _ := os.ReadFile(controller.LogPath)
			if !controller.isExitExpected && !hasInjectedCause(contents[controller.logOffset:]) {
				cluster.t.Errorf("%s exited without an injected cause:\n%s", controller.Name, extractExitCause(contents[controller.logOffset:]))
				cluster.sleep(5 * time.Second)
			}
			controller.isExitExpected, controller.pauseCount, controller.logOffset = false, 0, len(contents)
			cluster.recordEvent("%s: launch: error=%v", controller.Name, cluster.LaunchNode(cluster.ctx, controller.Name, controller.launchEnvironment...))
		}
		controller.processMutex.Unlock()
		_ = controller.applyFaults() // Retried in the next round.
	}
}

// setLaunchTriggers sets the triggers with which later processes start.
func (controller *nodeController) setLaunchTriggers(triggers ...faults.Trigger) {
	encoded, _ := json.Marshal(triggers) // A Trigger always encodes.
	controller.processMutex.Lock()
	defer controller.processMutex.Unlock()
	controller.launchEnvironment = []string{faults.TriggersVariable + "=" + string(encoded)}
}

func (controller *nodeController) sendRequest(ctx context.Context, method, path string, body any) ([]byte, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+controller.HTTPAddress+path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.SetBasicAuth(node.RootUser, controller.cluster.gateways.Password)
	request.Header.Set(faults.SequenceHeader, fmt.Sprint(controller.lastSequence.Add(1)))
	response, err := controlClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s on %s: %s", method, path, controller.Name, response.Status)
	}
	return io.ReadAll(response.Body)
}

func (controller *nodeController) applyFaults() error {
	controller.stateMutex.Lock()
	defer controller.stateMutex.Unlock()
	pid := controller.cluster.GetPID(controller.Name)
	if pid == controller.appliedPID {
		return nil
	}
	state := faults.State{Links: map[string]faults.Link{}}
	for _, apply := range controller.activeFaults {
		(*apply)(&state)
	}
	ctx, cancel := context.WithTimeout(controller.cluster.ctx, controlTimeout)
	defer cancel()
	_, err := controller.sendRequest(ctx, http.MethodPut, faults.StatePath, state)
	if err == nil {
		controller.appliedPID = pid
	}
	return err
}

// addFault keeps a fault active, across restarts too, until heal is called. A node that is down or
// paused gets the change once it runs.
func (controller *nodeController) addFault(apply func(*faults.State)) (heal func()) {
	changeFaults := func(change func()) {
		controller.stateMutex.Lock()
		change()
		controller.appliedPID = 0
		controller.stateMutex.Unlock()
		_ = controller.applyFaults()
	}
	changeFaults(func() { controller.activeFaults = append(controller.activeFaults, &apply) })
	return func() {
		changeFaults(func() {
			controller.activeFaults = slices.DeleteFunc(controller.activeFaults, func(other *func(*faults.State)) bool { return other == &apply })
		})
	}
}

// pause sends SIGSTOP. The process continues once every pause has been resumed.
func (controller *nodeController) pause() (resume func()) {
	controller.processMutex.Lock()
	defer controller.processMutex.Unlock()
	controller.pauseCount++
	_ = controller.cluster.PauseNode(controller.Name)
	return func() {
		controller.processMutex.Lock()
		defer controller.processMutex.Unlock()
		if controller.pauseCount = max(controller.pauseCount-1, 0); controller.pauseCount == 0 {
			_ = controller.cluster.ResumeNode(controller.Name)
		}
	}
}

// kill sends SIGKILL, after discarding the unsynced writes if isPowerLoss is set and the process
// responds. The node stays down until restart is called, which the end of the test does too.
func (controller *nodeController) kill(isPowerLoss bool) (restart func()) {
	cluster := controller.cluster
	controller.processMutex.Lock()
	controller.isExitExpected = true
	if isPowerLoss {
		ctx, cancel := context.WithTimeout(cluster.ctx, 5*time.Second)
		_, _ = controller.sendRequest(ctx, http.MethodPost, faults.PowerLossPath, nil)
		cancel()
	}
	if err := cluster.KillNode(controller.Name); err != nil {
		cluster.t.Error(err)
	}
	cluster.recordEvent("%s: killed, is_power_loss=%t", controller.Name, isPowerLoss)
	restart = sync.OnceFunc(controller.processMutex.Unlock)
	context.AfterFunc(cluster.ctx, restart)
	return restart
}

// copyDisk copies the data directory as a block-device snapshot would.
func (controller *nodeController) copyDisk() (copyPath string) {
	copyPath = controller.DataDirectory + ".copy"
	controller.processMutex.Lock()
	defer controller.processMutex.Unlock()
	_ = controller.cluster.PauseNode(controller.Name)
	time.Sleep(100 * time.Millisecond) // SIGSTOP is asynchronous.
	if output, err := exec.Command("cp", "-a", controller.DataDirectory, copyPath).CombinedOutput(); err != nil {
		controller.cluster.t.Errorf("copy %s: %v: %s", controller.DataDirectory, err, output)
	}
	if controller.pauseCount == 0 {
		_ = controller.cluster.ResumeNode(controller.Name)
	}
	controller.cluster.recordEvent("%s: disk copied", controller.Name)
	return copyPath
}

// replaceDisk gives a killed node the result of copyDisk, or an empty disk if copyPath is empty.
func (controller *nodeController) replaceDisk(copyPath string) {
	err := os.RemoveAll(controller.DataDirectory)
	if err == nil && copyPath != "" {
		err = os.Rename(copyPath, controller.DataDirectory)
	}
	if err != nil {
		controller.cluster.t.Error(err)
	}
	controller.cluster.recordEvent("%s: disk replaced, is_empty=%t", controller.Name, copyPath == "")
	if controller.Role == node.RoleStore {
		controller.cluster.background.Go(controller.acceptDiskLoss)
	}
}

// setTriggers replaces the triggers of the current process. With none, it resumes paused goroutines.
func (controller *nodeController) setTriggers(triggers ...faults.Trigger) {
	controller.cluster.waitUntil(controller.Name+" accepts triggers", func(context.Context) error { return controller.sendTriggers(triggers) })
}

func (controller *nodeController) sendTriggers(triggers []faults.Trigger) error {
	ctx, cancel := context.WithTimeout(controller.cluster.ctx, 10*controlTimeout)
	defer cancel()
	_, err := controller.sendRequest(ctx, http.MethodPut, faults.TriggersPath, triggers)
	if err == nil {
		controller.cluster.recordEvent("%s: triggers=%+v", controller.Name, triggers)
	}
	return err
}

// countTriggeredActions reads the log, so it works for a stopped process and across restarts.
func (controller *nodeController) countTriggeredActions(pointPrefix string) int {
	contents, _ := os.ReadFile(controller.LogPath)
	return len(regexp.MustCompile(`fault point triggered.*point\W+`+regexp.QuoteMeta(pointPrefix)).FindAll(contents, -1))
}

func (controller *nodeController) getPointStatistics() (statistics map[string]faults.PointStatistics) {
	body, err := controller.sendRequest(controller.cluster.makeStepContext(), http.MethodGet, faults.PointsPath, nil)
	require.NoError(controller.cluster.t, err)
	require.NoError(controller.cluster.t, json.Unmarshal(body, &statistics))
	return statistics
}

// sumMetric adds, over the nodes of a role, the series of a metric whose labels contain labelText.
func (cluster *testCluster) sumMetric(role node.Role, name, labelText string) (sum int) {
	for _, controller := range cluster.getControllers(role) {
		var body []byte
		cluster.waitUntil(controller.Name+" serves metrics", func(ctx context.Context) (err error) {
			body, err = controller.sendRequest(ctx, http.MethodGet, "/metrics", nil)
			return err
		})
		sum += sumSeries(body, name, labelText)
	}
	return sum
}

func sumSeries(metricsBody []byte, name, labelText string) (sum int) {
	for _, match := range regexp.MustCompile(`(?m)^`+name+`(\{.*\})? (\S+)$`).FindAllStringSubmatch(string(metricsBody), -1) {
		if value, _ := strconv.ParseFloat(match[2], 64); strings.Contains(strings.ToLower(match[1]), labelText) {
			sum += int(value)
		}
	}
	return sum
}

// setTriggers replaces the triggers on every node of a role.
func (cluster *testCluster) setTriggers(role node.Role, triggers ...faults.Trigger) {
	for _, controller := range cluster.getControllers(role) {
		controller.setTriggers(triggers...)
	}
}

// armTrigger sets a trigger on the candidates. wait returns a node on which it has run since.
func (cluster *testCluster) armTrigger(trigger faults.Trigger, candidates ...*nodeController) (wait func() *nodeController) {
	findTriggered := cluster.watchTrigger(trigger, candidates...)
	return func() *nodeController {
		cluster.t.Helper()
		return cluster.waitForNode("a node reaches "+trigger.Point, func(context.Context) *nodeController { return findTriggered() })
	}
}

// watchTrigger sets a trigger on the candidates. find returns a node on which it has run since, or nil.
func (cluster *testCluster) watchTrigger(trigger faults.Trigger, candidates ...*nodeController) (find func() *nodeController) {
	previousCounts := map[*nodeController]int{}
	for _, controller := range candidates {
		previousCounts[controller] = controller.countTriggeredActions(trigger.Point)
		controller.setTriggers(trigger)
	}
	return func() *nodeController {
		for _, controller := range candidates {
			if controller.countTriggeredActions(trigger.Point) > previousCounts[controller] {
				return controller
			}
		}
		return nil
	}
}

func makeStopTrigger(point string) faults.Trigger {
	return faults.Trigger{Point: point, Action: faults.ActionStop, MaxCount: 1}
}

func makeSleepTrigger(point string, duration time.Duration) faults.Trigger {
	return faults.Trigger{Point: point, Action: faults.ActionSleep, Duration: duration}
}

func addFaultToAll(controllers []*nodeController, apply func(*faults.State)) (heal func()) {
	var heals []func()
	for _, controller := range controllers {
		heals = append(heals, controller.addFault(apply))
	}
	return combineFunctions(heals)
}

// cutPower kills nodes at the same time, discarding their unsynced writes.
func cutPower(controllers []*nodeController) (restart func()) {
	// Two concurrent calls could each hold a node down while waiting for the other's.
	controllers[0].cluster.powerMutex.Lock()
	defer controllers[0].cluster.powerMutex.Unlock()
	restarts := make([]func(), len(controllers))
	var group sync.WaitGroup
	for index, controller := range controllers {
		group.Go(func() { restarts[index] = controller.kill(true) })
	}
	group.Wait()
	return combineFunctions(restarts)
}

func combineFunctions(functions []func()) func() {
	return func() {
		var group sync.WaitGroup
		for _, function := range functions {
			group.Go(function)
		}
		group.Wait()
	}
}

// blockTraffic drops everything that senders send to receivers, on the connections of both sides.
func blockTraffic(senders, receivers []*nodeController) (heal func()) {
	var heals []func()
	blockLinks := func(dialers, listeners []*nodeController, isSend bool) {
		for _, dialer := range dialers {
			heals = append(heals, dialer.addFault(func(state *faults.State) {
				for _, listener := range listeners {
					link := state.Links[listener.Address]
					link.IsSendBlocked, link.IsReceiveBlocked = link.IsSendBlocked || isSend, link.IsReceiveBlocked || !isSend
					state.Links[listener.Address] = link
					// Gateways forward statements to each other's HTTP port.
					state.Links[listener.HTTPAddress] = link
					// etcd's peer connections bypass faults.WrapConn.
					if dialer.Role == node.RoleMeta && listener.Role == node.RoleMeta && !isSend {
						state.PacketLossAddresses = append(state.PacketLossAddresses, listener.Address)
					}
				}
			}))
		}
	}
	blockLinks(senders, receivers, true)
	blockLinks(receivers, senders, false)
	return combineFunctions(heals)
}

func partitionNetwork(firstSide, secondSide []*nodeController) (heal func()) {
	return combineFunctions([]func(){blockTraffic(firstSide, secondSide), blockTraffic(secondSide, firstSide)})
}
