package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Table is the table that `rangefill workload init` loads. The recorder must be the only writer of its rows.
const Table = "shop.orders"

const (
	// The workload accesses windowCount windows of windowSize consecutive row ids, evenly spread over
	// the table, and appends rows. Transactions use the first transactionRowsPerWindow of each window.
	windowCount              = 200
	windowSize               = 64
	transactionRowsPerWindow = 8
	standardColumnCount      = 5
)

// minWrittenVersion exceeds every bulk-loaded amount_cents.
const minWrittenVersion Version = 1e12

// requestTimeouts are drawn per request. The short one keeps the load going through an outage and
// yields unknown outcomes; the long one sees the errors that the gateway returns late.
var requestTimeouts = []time.Duration{time.Second, time.Second, 10 * time.Second}

// Config describes a recording.
type Config struct {
	Gateways
	Seed uint64
	// ClientCount clients each send one request per RequestInterval. Every fourth runs transactions.
	ClientCount     int
	RequestInterval time.Duration
	// MaxRowID, unless it is 0, leaves the rows with greater ids to other writers.
	MaxRowID int64
	// IsIndexPublic reads the job queue linearizably.
	IsIndexPublic func(ctx context.Context, index string) (bool, error)
}

// Recorder runs a skewed workload on Table and records it.
type Recorder struct {
	config    Config
	startTime time.Time
	// firstRowID and lastRowID bound the rows that existed at the start.
	firstRowID, lastRowID int64
	paddingColumnCount    int
	lastVersion           atomic.Int64
	lastAppendedRowID     atomic.Int64

	// clientContext ends when the clients must send no further request.
	clientContext context.Context
	stopClients   context.CancelFunc
	clients       sync.WaitGroup

	mutex   sync.Mutex
	history History
}

// Start reads the initial state of Table and starts the clients. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Recorder, error) {
	config.MaxRowID = cmp.Or(config.MaxRowID, math.MaxInt64)
	recorder := &Recorder{config: config, startTime: time.Now()}
	err := config.RunUntilSuccess(ctx, func(session *Session) (err error) {
		if err := recorder.readBounds(ctx, session); err != nil {
			return err
		}
		recorder.history.InitialVersions, recorder.history.InitialDigest, err = recorder.readTable(ctx, session)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the initial state of %s: %w", Table, err)
	}
	if recorder.getWindowStride() < windowSize {
		return nil, fmt.Errorf("%s spans ids %d to %d, expected at least %d ids", Table, recorder.firstRowID, recorder.lastRowID, windowCount*windowSize)
	}
	lastVersion := minWrittenVersion
	for _, version := range recorder.history.InitialVersions {
		lastVersion = max(lastVersion, version)
	}
	recorder.lastVersion.Store(int64(lastVersion))
	recorder.lastAppendedRowID.Store(recorder.lastRowID)
	recorder.clientContext, recorder.stopClients = context.WithCancel(context.WithoutCancel(ctx))
	for index := range config.ClientCount {
		client := newClient(recorder, rand.New(rand.NewPCG(config.Seed, uint64(index))))
		if index%4 == 3 {
			recorder.startClient(recorder.clientContext, config.RequestInterval, index%8 == 3, client.runTransaction)
		} else {
			recorder.startClient(recorder.clientContext, config.RequestInterval, index%2 == 0, client.runStatement)
		}
	}
	return recorder, nil
}

// startClient calls sendRequest once per interval, and reconnects after it returns an error.
func (recorder *Recorder) startClient(clientContext context.Context, interval time.Duration, isPrepared bool, sendRequest func(context.Context, *Session) error) {
	recorder.clients.Go(func() {
		for sleep(clientContext, 50*time.Millisecond) == nil {
			session, err := recorder.config.openRandomSession(clientContext, isPrepared)
			if err != nil {
				continue
			}
			for err == nil && sleep(clientContext, rand.N(2*interval+1)) == nil {
				ctx, cancel := context.WithTimeout(context.Background(), requestTimeouts[rand.N(len(requestTimeouts))])
				err = sendRequest(ctx, session)
				cancel()
			}
			session.Close()
		}
	})
}

// Stop waits for the requests in progress and returns the history without its final read.
func (recorder *Recorder) Stop() *History {
	recorder.stopClients()
	recorder.clients.Wait()
	return &recorder.history
}

// Finish stops the clients and reads the final state, retrying until ctx ends.
func (recorder *Recorder) Finish(ctx context.Context) (*History, error) {
	history := recorder.Stop()
	err := recorder.config.RunUntilSuccess(ctx, func(session *Session) (err error) {
		history.FinalRead.Call = recorder.GetElapsedTime()
		history.FinalVersions, history.FinalDigest, err = recorder.readTable(ctx, session)
		history.FinalRead.Return = recorder.GetElapsedTime()
		return err
	})
	if err != nil {
		return history, fmt.Errorf("read the final state of %s: %w", Table, err)
	}
	return history, nil
}

// GetElapsedTime returns the current time on the history's clock.
func (recorder *Recorder) GetElapsedTime() time.Duration { return time.Since(recorder.startTime) }

func (recorder *Recorder) updateHistory(update func(*History)) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	update(&recorder.history)
}

func (recorder *Recorder) allocateVersion() Version { return Version(recorder.lastVersion.Add(1)) }

func (recorder *Recorder) getWindowStride() int64 {
	return (recorder.lastRowID - recorder.firstRowID + 1) / windowCount
}

func (recorder *Recorder) getWindowStart(window int64) int64 {
	return recorder.firstRowID + window*recorder.getWindowStride()
}

func (recorder *Recorder) readBounds(ctx context.Context, session *Session) error {
	for order, bound := range map[string]*int64{"ASC": &recorder.firstRowID, "DESC": &recorder.lastRowID} {
		rows, err := session.Query(ctx, "SELECT * FROM "+Table+" WHERE id <= ? ORDER BY id "+order+" LIMIT 1", recorder.config.MaxRowID)
		if err != nil {
			return err
		}
		if len(rows) == 0 {
			return fmt.Errorf("%s is empty", Table)
		}
		recorder.paddingColumnCount = len(rows[0]) - standardColumnCount
		if *bound, err = strconv.ParseInt(rows[0][0], 10, 64); err != nil {
			return err
		}
	}
	return nil
}

// readTable returns, from one snapshot, the versions of the workload's rows and a digest of the others.
func (recorder *Recorder) readTable(ctx context.Context, session *Session) (versions map[int64]Version, digest string, err error) {
	if _, err := session.Execute(ctx, "BEGIN"); err != nil {
		return nil, "", err
	}
	versions = map[int64]Version{}
	if err := readVersions(ctx, session, versions, "id > ? AND id <= ?", recorder.lastRowID, recorder.config.MaxRowID); err != nil {
		return nil, "", err
	}
	for window := range int64(windowCount) {
		start := recorder.getWindowStart(window)
		if err := readVersions(ctx, session, versions, "id >= ? AND id < ?", start, start+windowSize); err != nil {
			return nil, "", err
		}
	}
	for window := range int64(windowCount) {
		end := recorder.getWindowStart(window + 1)
		if window == windowCount-1 {
			end = recorder.lastRowID + 1
		}
		lines, err := session.QueryLines(ctx, "SELECT COUNT(*), BIT_XOR(id), BIT_XOR(amount_cents), BIT_XOR(customer_id) FROM "+Table+" WHERE id >= ? AND id < ?",
			recorder.getWindowStart(window)+windowSize, end)
		if err != nil {
			return nil, "", err
		}
		digest += fmt.Sprint(lines)
	}
	return versions, digest, nil
}
