//go:build faultinject

package faults

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// IsEnabled reports whether this binary has fault injection.
const IsEnabled = true

// stateVersion is an immutable State with a channel that is closed when it is replaced.
type stateVersion struct {
	State
	replaced  chan struct{}
	bandwidth *rate.Limiter
}

var currentState atomic.Pointer[stateVersion]

func init() {
	currentState.Store(&stateVersion{replaced: make(chan struct{})})
	for name := range strings.FieldsFuncSeq(os.Getenv(DisabledSafeguardsVariable), func(character rune) bool { return character == ',' }) {
		DisableSafeguard(Safeguard(name))
	}
	applyVariable(StateVariable, SetState)
	applyVariable(TriggersVariable, SetTriggers)
}

func applyVariable[Value any](name string, apply func(Value)) {
	if text := os.Getenv(name); text != "" {
		var value Value
		if err := json.Unmarshal([]byte(text), &value); err != nil {
			panic(fmt.Sprintf("invalid %s=%q: %v", name, text, err))
		}
		apply(value)
	}
}

// SetState replaces the lasting faults of this process.
func SetState(state State) {
	availableDiskBytes.Store(state.Disk.AvailableBytes)
	version := &stateVersion{State: state, replaced: make(chan struct{})}
	version.bandwidth = rate.NewLimiter(rate.Limit(state.Disk.WriteBytesPerSecond), diskRequestBytes)
	close(currentState.Swap(version).replaced)
	if len(state.PacketLossAddresses) > 0 {
		go dropPackets(version)
	}
}

// SkewTime applies an injected clock jump.
func SkewTime(now time.Time) time.Time {
	return now.Add(currentState.Load().ClockOffset)
}

// RegisterHandlers adds the fault control endpoints to a node's HTTP server.
func RegisterHandlers(mux *http.ServeMux) {
	mux.HandleFunc("PUT "+StatePath, makeJSONHandler(SetState))
	mux.HandleFunc("PUT "+TriggersPath, makeJSONHandler(SetTriggers))
	mux.HandleFunc("GET "+PointsPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(GetPointStatistics())
	})
	mux.HandleFunc("POST "+PowerLossPath, func(http.ResponseWriter, *http.Request) { simulatePowerLoss() })
}

func makeJSONHandler[Body any](apply func(Body)) http.HandlerFunc {
	var mutex sync.Mutex
	var lastSequence uint64
	return func(writer http.ResponseWriter, request *http.Request) {
		var body Body
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if sequence, err := strconv.ParseUint(request.Header.Get(SequenceHeader), 10, 64); err == nil {
			if sequence < lastSequence {
				return
			}
			lastSequence = sequence
		}
		slog.Info("fault injection changed", "path", request.URL.Path, "value", fmt.Sprintf("%+v", body))
		apply(body)
	}
}
