package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// modelKeys are sorted. They contain the escape and terminator bytes, and prefixes of each other.
var modelKeys = func() (sortedKeys [][]byte) {
	for _, suffix := range []string{"", "\x00", "\x00\x00", "\x00\x01", "\x00\x01\xff\xff\xff\xff\xff\xff\xff\xf0", "\x00\x02", "\x00\xff", "\x01", "a", "a\x00", "\xff", "\xff\xff"} {
		sortedKeys = append(sortedKeys, append(keys.AppendPrefix(nil, 1), suffix...))
	}
	return sortedKeys
}()

var modelOperations = []pb.Operation{
	pb.Operation_OPERATION_PATCH, pb.Operation_OPERATION_PUT, pb.Operation_OPERATION_PATCH, pb.Operation_OPERATION_DELETE, pb.Operation_OPERATION_LOCK,
}

var errInterrupted = errors.New("collection interrupted")

type modelTransaction struct {
	startTimestamp uint64
	// mutations[0] is the primary. Any of them may be sent at any time, repeatedly.
	mutations []*pb.Mutation
}

// modelMachine runs the same operations on an engine and on the reference.
type modelMachine struct {
	store        *testStore
	states       []*pb.RangeState
	model        reference
	now          uint64
	transactions []*modelTransaction
	scanner      BlockScanner
	isWide       bool
	// patchChainLength applies once all ranges are sealed. Before, an ingest may change what a patch applies to.
	patchChainLength int

	unconfirmedReads      []unconfirmedRead
	newestIngestTimestamp uint64
	laggingViews          []View
	// rebuildCounts counts the successful rebuilds of all cases, by isCompacted of the segment.
	rebuildCounts map[bool]int
}

func TestEngineMatchesReference(t *testing.T) {
	checkEngineAgainstReference(t, func(*modelMachine) []func(*rapid.T) { return nil })
}

func checkEngineAgainstReference(t *testing.T, listExtraActions func(*modelMachine) []func(*rapid.T)) {
	rapid.Check(t, func(t *rapid.T) {
		machine := &modelMachine{store: openTestStore(t, vfs.NewMem(), "store"), states: []*pb.RangeState{makeState()}, model: reference{}, now: 1}
		defer machine.store.close()
		defer machine.closeLaggingViews()
		machine.isWide = !rapid.Bool().Draw(t, "is_narrow")
		machine.store.engine.MinCompactedVersionCount = rapid.SampledFrom([]uint64{0, 3, 1000}).Draw(t, "min_compacted_version_count")
		machine.store.engine.segmentBytes = rapid.SampledFrom([]uint64{2000, 50, 1 << 20}).Draw(t, "segment_bytes")
		machine.store.engine.rewriteDivisor = rapid.SampledFrom([]uint64{1, 3}).Draw(t, "rewrite_divisor")
		machine.patchChainLength = rapid.SampledFrom([]int{1000, 1, 3}).Draw(t, "max_patch_chain_length")
		machine.store.engine.maxPatchChainLength = 1000
		machine.store.engine.minFilteredInsertCount = rapid.SampledFrom([]int{1000, 1}).Draw(t, "min_filtered_insert_count")
		machine.store.engine.maxDeletionCount = rapid.SampledFrom([]int{1, 1000}).Draw(t, "max_deletion_count")
		actions := []func(*rapid.T){
			machine.runTransaction, machine.runTransaction, machine.runTransaction, machine.sendAnyCommand, machine.sendAnyCommand,
			machine.ingest, machine.sealRange, machine.split, machine.merge, machine.flush, machine.transferSegments,
			machine.advanceSafePoint, machine.collectGarbage, machine.collectGarbage, machine.readUnconfirmed, machine.commitInOnePhase,
			machine.compactNewestVersions,
		}
		actions = append(actions, listExtraActions(machine)...)
		for range 150 {
			rapid.SampledFrom(actions).Draw(t, "action")(t)
			machine.checkReads(t)
		}
		machine.checkGroups(t)
	})
}

// checkGroups checks that every group in Pebble belongs to a record.
func (machine *modelMachine) checkGroups(t *rapid.T) {
	iterator, err := machine.store.database.NewIter(&pebble.IterOptions{LowerBound: []byte{versionPrefix}, UpperBound: []byte{endPrefix}})
	require.NoError(t, err)
	defer iterator.Close()
	var expectedBytes, actualBytes uint64
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if entry := new(record); iterator.Key()[0] == versionPrefix {
			require.NoError(t, entry.readValue(iterator))
			expectedBytes += entry.getGroupBytes()
		} else {
			actualBytes += uint64(len(iterator.Value()))
		}
	}
	require.Equal(t, expectedBytes, actualBytes)
}

// makeValue returns two integers and, in a wide table, fields for every group, which may be NULL.
func (machine *modelMachine) makeValue(number uint64) []byte {
	tuple, random := makeTuple(machine.now, number), rand.NewChaCha8([32]byte{byte(machine.now), byte(machine.now >> 8), byte(number)})
	for _, length := range []int{0, 20, 60, 300, 70} {
		field := make([]byte, length)
		if _, _ = random.Read(field); random.Uint64()%8 == 0 {
			field = nil
		}
		if machine.isWide {
			tuple = keys.AppendField(tuple, field)
		}
	}
	return tuple
}

func (machine *modelMachine) drawFieldIndexes(t *rapid.T) []uint32 {
	fields, _ := keys.SplitTuple(nil, machine.makeValue(0))
	return rapid.SliceOfN(rapid.Uint32Range(0, uint32(len(fields)-1)), 0, 3).Draw(t, "field_indexes")
}

func (machine *modelMachine) takeTimestamp() uint64 {
	machine.now++
	return machine.now
}

func (machine *modelMachine) findState(key []byte) **pb.RangeState {
	return &machine.states[slices.IndexFunc(machine.states, func(state *pb.RangeState) bool { return state.Range.Span.ContainsKey(key) })]
}

func (machine *modelMachine) drawState(t *rapid.T) **pb.RangeState {
	return &machine.states[rapid.IntRange(0, len(machine.states)-1).Draw(t, "range_index")]
}

func drawSpan(t *rapid.T, state *pb.RangeState) *pb.Span {
	bounds := slices.DeleteFunc(slices.Clone(modelKeys), func(key []byte) bool { return !state.Range.Span.ContainsKey(key) })
	bounds = append(bounds, state.Range.Span.EndKey)
	start := rapid.IntRange(0, len(bounds)-2).Draw(t, "start_index")
	return &pb.Span{StartKey: bounds[start], EndKey: bounds[len(bounds)-rapid.IntRange(1, len(bounds)-1-start).Draw(t, "end_offset")]}
}

// runTransaction usually commits, and otherwise stops early, which leaves locks.
func (machine *modelMachine) runTransaction(t *rapid.T) {
	transaction := &modelTransaction{startTimestamp: machine.takeTimestamp()}
	for _, key := range rapid.SliceOfNDistinct(rapid.SampledFrom(modelKeys), 1, 3, func(key []byte) string { return string(key) }).Draw(t, "keys") {
		mutation := &pb.Mutation{Key: key, Operation: rapid.SampledFrom(modelOperations).Draw(t, "operation")}
		if mutation.Operation == pb.Operation_OPERATION_PUT {
			mutation.Value, mutation.IsExpectedAbsent = machine.makeValue(7), rapid.Bool().Draw(t, "is_expected_absent")
		}
		if mutation.Operation == pb.Operation_OPERATION_PATCH {
			mutation = makePatch(key, machine.makeValue(6), machine.drawFieldIndexes(t)...)
		}
		transaction.mutations = append(transaction.mutations, mutation)
	}
	machine.transactions = append(machine.transactions, transaction)
	stepLimit := 20 - rapid.IntRange(0, 20).Draw(t, "omitted_step_count")
	for step := range min(2*len(transaction.mutations), stepLimit) {
		if index := step - len(transaction.mutations); index < 0 {
			machine.prewrite(t, transaction, transaction.mutations[step].Key)
		} else {
			machine.resolveLock(t, transaction, transaction.mutations[index].Key, true)
		}
	}
}

// sendAnyCommand sends a command of any earlier transaction, as a resolver or a delayed duplicate would.
func (machine *modelMachine) sendAnyCommand(t *rapid.T) {
	if len(machine.transactions) == 0 {
		return
	}
	transaction := machine.transactions[len(machine.transactions)-rapid.IntRange(1, len(machine.transactions)).Draw(t, "age")]
	key := rapid.SampledFrom(transaction.mutations).Draw(t, "mutation").Key
	switch rapid.IntRange(0, 2).Draw(t, "command") {
	case 0:
		machine.prewrite(t, transaction, key)
	case 1:
		machine.resolveLock(t, transaction, key, rapid.Bool().Draw(t, "is_commit"))
	default:
		machine.checkTransaction(t, transaction)
	}
}

// prewrite sends the transaction's mutations in the range of key.
func (machine *modelMachine) prewrite(t *rapid.T, transaction *modelTransaction, key []byte) {
	state := machine.findState(key)
	request := &pb.PrewriteRequest{
		StartTimestamp: transaction.startTimestamp, PrimaryKey: transaction.mutations[0].Key, ExpiryTimestamp: transaction.startTimestamp + 5,
		Mutations: slices.DeleteFunc(slices.Clone(transaction.mutations), func(mutation *pb.Mutation) bool {
			return !(*state).Range.Span.ContainsKey(mutation.Key)
		}),
	}
	response := machine.store.apply(state, makePrewrite(request))
	if request.StartTimestamp < (*state).SafePoint {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, response.Error.GetCode())
		return
	}
	require.Nil(t, response.Error)
	outcome := "written"
	for name, isSet := range map[string]bool{
		"rolled back": response.TransactionStatus != nil, "conflict": response.ConflictingKey != nil,
		"exists": response.ExistingKey != nil, "locked": len(response.Locks) > 0,
	} {
		if isSet {
			outcome = name
		}
	}
	require.Equal(t, machine.model.prewrite(request), outcome)
}

// resolveLock follows the protocol: the primary commits only with all locks held, and decides the others.
func (machine *modelMachine) resolveLock(t *rapid.T, transaction *modelTransaction, key []byte, isCommit bool) {
	start, primaryKey := transaction.startTimestamp, transaction.mutations[0].Key
	primary, isPrimary := machine.model.getKey(primaryKey), bytes.Equal(key, primaryKey)
	commitTimestamp := primary.findCommit(start)
	isFullyLocked := !slices.ContainsFunc(transaction.mutations, func(mutation *pb.Mutation) bool {
		return !machine.model.getKey(mutation.Key).isLockedBy(start)
	})
	switch {
	case isPrimary && isCommit && isFullyLocked:
		commitTimestamp = machine.takeTimestamp()
	case isPrimary && !isCommit:
		commitTimestamp = 0
	case !isPrimary && commitTimestamp == 0 && !slices.Contains(primary.rollbacks, start):
		machine.resolveLock(t, transaction, primaryKey, false)
	}
	state := machine.findState(key)
	isUnknown := start < (*state).SafePoint && !machine.model.getKey(key).isLockedBy(start)
	response := machine.store.apply(state, makeResolve(&pb.ResolveRequest{
		StartTimestamp: start, CommitTimestamp: commitTimestamp, PrimaryKey: primaryKey, Keys: [][]byte{key},
	}))
	expectedTimestamp := machine.model.getKey(key).resolveLock(start, commitTimestamp, isPrimary)
	if isPrimary && isUnknown && expectedTimestamp < (*state).SafePoint {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, response.Error.GetCode())
	} else if isPrimary {
		require.Equal(t, pb.MakeFinalStatus(expectedTimestamp), response.TransactionStatus)
	}
}

func (machine *modelMachine) checkTransaction(t *rapid.T, transaction *modelTransaction) {
	start, primaryKey := transaction.startTimestamp, transaction.mutations[0].Key
	state, primary := machine.findState(primaryKey), machine.model.getKey(primaryKey)
	if start < (*state).SafePoint && !primary.isLockedBy(start) {
		return
	}
	extension := &pb.ExtendLockRequest{PrimaryKey: primaryKey, StartTimestamp: start, ExpiryTimestamp: rapid.Uint64Range(0, machine.now+3).Draw(t, "expiry")}
	machine.store.apply(state, &pb.DataCommand{Command: &pb.DataCommand_ExtendLock{ExtendLock: extension}})
	request := &pb.CheckTransactionRequest{
		PrimaryKey: primaryKey, StartTimestamp: start, CurrentTimestamp: machine.now, IsRollbackIfMissing: rapid.Bool().Draw(t, "is_rollback_if_missing"),
	}
	primary.extensions[start] = max(primary.extensions[start], extension.ExpiryTimestamp)
	isDecided := request.IsRollbackIfMissing && primary.extensions[start] < machine.now || primary.findCommit(start) != 0 || slices.Contains(primary.rollbacks, start)
	if primary.isLockedBy(start) {
		primary.lock.expiryTimestamp = max(primary.lock.expiryTimestamp, extension.ExpiryTimestamp)
		isDecided = primary.lock.expiryTimestamp < machine.now
	}
	expected := &pb.TransactionStatus{IsPrimaryUnlocked: !primary.isLockedBy(start)}
	if isDecided {
		expected = pb.MakeFinalStatus(primary.resolveLock(start, 0, true))
	}
	response := machine.store.apply(state, &pb.DataCommand{Command: &pb.DataCommand_CheckTransaction{CheckTransaction: request}})
	require.Equal(t, expected, response.TransactionStatus)
}

// ingest uses a file that also has rows outside the span, at a timestamp among those of delta.
func (machine *modelMachine) ingest(t *rapid.T) {
	state := machine.drawState(t)
	part := &pb.Segment{Span: drawSpan(t, *state), FencingToken: 1, Sequence: machine.takeTimestamp()}
	part.Timestamp = machine.now - rapid.Uint64Range(0, machine.now-1).Draw(t, "age")
	var pairs []*pb.KeyValue
	for _, key := range modelKeys {
		if rapid.Bool().Draw(t, "has_row") {
			pairs = append(pairs, &pb.KeyValue{Key: key, Value: machine.makeValue(uint64(8 + len(pairs)))})
		}
	}
	if len(pairs) > 0 {
		part.File = machine.store.writeSegment(pairs, rapid.IntRange(1, 5).Draw(t, "block_row_count"))
	}
	rejection := machine.store.apply(state, makeIngest(part)).Error
	if require.Equal(t, (*state).IsSealed, rejection != nil); rejection != nil {
		return
	}
	machine.newestIngestTimestamp = max(machine.newestIngestTimestamp, part.Timestamp)
	for _, key := range machine.model.listKeys(part.Span) {
		machine.model.getKey(key).base = nil
	}
	for _, pair := range pairs {
		if part.Span.ContainsKey(pair.Key) {
			machine.model.getKey(pair.Key).base = &referenceWrite{commitTimestamp: part.Timestamp, value: pair.Value}
		}
	}
}

func (machine *modelMachine) sealRange(t *rapid.T) {
	if machine.now > 20 {
		machine.store.apply(machine.drawState(t), &pb.DataCommand{Command: &pb.DataCommand_Seal{Seal: &pb.Empty{}}})
	}
	if !slices.ContainsFunc(machine.states, func(state *pb.RangeState) bool { return !state.IsSealed }) {
		machine.store.engine.maxPatchChainLength = machine.patchChainLength
	}
}

func (machine *modelMachine) makeDescriptor(startKey, endKey []byte) *pb.RangeDescriptor {
	return &pb.RangeDescriptor{Span: &pb.Span{StartKey: startKey, EndKey: endKey}, Epoch: machine.takeTimestamp()}
}

func (machine *modelMachine) split(t *rapid.T) {
	index := rapid.IntRange(0, len(machine.states)-1).Draw(t, "range_index")
	state := machine.states[index]
	splitKeys, err := machine.store.engine.ChooseSplitKeys(machine.store.makeView(state), rapid.IntRange(1, 2).Draw(t, "split_key_count"))
	require.NoError(t, err)
	bounds := slices.Concat([][]byte{state.Range.Span.StartKey}, splitKeys, [][]byte{state.Range.Span.EndKey})
	var descriptors []*pb.RangeDescriptor
	for part := range len(bounds) - 1 {
		require.Negative(t, bytes.Compare(bounds[part], bounds[part+1]))
		descriptors = append(descriptors, machine.makeDescriptor(bounds[part], bounds[part+1]))
	}
	machine.states = slices.Replace(machine.states, index, index+1, rangestate.Split(state, descriptors)...)
}

func (machine *modelMachine) merge(t *rapid.T) {
	for count := 0; count < 2 && len(machine.states) > 1; count++ {
		index := rapid.IntRange(0, len(machine.states)-2).Draw(t, "range_index")
		left, right := machine.states[index], machine.states[index+1]
		merged := rangestate.Merge(left, right, machine.makeDescriptor(left.Range.Span.StartKey, right.Range.Span.EndKey))
		machine.states = slices.Replace(machine.states, index, index+2, merged)
	}
}

func (machine *modelMachine) flush(t *rapid.T) {
	if rapid.Bool().Draw(t, "is_compaction") {
		require.NoError(t, machine.store.database.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
	}
	require.NoError(t, machine.store.database.Flush())
}

// transferSegments replaces a range's files as a snapshot does.
func (machine *modelMachine) transferSegments(t *rapid.T) {
	state := machine.drawState(t)
	*state = (*state).CloneVT()
	for _, part := range (*state).Segments {
		if part.File != nil {
			data, err := machine.store.engine.ExportSegment(part)
			require.NoError(t, err)
			part.PatchFile = nil
			part.File, err = machine.store.engine.ImportSegment(data)
			require.NoError(t, err)
		}
	}
}

// advanceSafePoint usually resolves the locks below the safe point first, but a range must also
// tolerate one that a delayed prewrite wrote afterwards.
func (machine *modelMachine) advanceSafePoint(t *rapid.T) {
	machine.advanceSafePointTo(t, machine.drawState(t), machine.now-rapid.Uint64Range(0, machine.now).Draw(t, "age"))
}

func (machine *modelMachine) advanceSafePointTo(t *rapid.T, state **pb.RangeState, safePoint uint64) {
	request := &pb.ScanLocksRequest{Span: (*state).Range.Span, MaxTimestamp: safePoint}
	response, err := machine.store.engine.ScanLocks(machine.store.makeView(*state), request)
	require.NoError(t, err)
	var expectedKeys, actualKeys [][]byte
	for _, key := range machine.model.listKeys(request.Span) {
		if lock := machine.model.getKey(key).lock; lock != nil && lock.startTimestamp <= request.MaxTimestamp {
			expectedKeys = append(expectedKeys, key)
		}
	}
	isResolved := !rapid.Bool().Draw(t, "are_locks_kept")
	for _, lock := range response.Locks {
		if actualKeys = append(actualKeys, lock.Key); isResolved {
			index := slices.IndexFunc(machine.transactions, func(other *modelTransaction) bool { return other.startTimestamp == lock.StartTimestamp })
			machine.resolveLock(t, machine.transactions[index], lock.Key, false)
		}
	}
	require.Equal(t, expectedKeys, actualKeys)
	machine.store.apply(state, makeSafePointAdvance(request.MaxTimestamp))
}

// compactNewestVersions makes repeated compactions of one segment likely.
func (machine *modelMachine) compactNewestVersions(t *rapid.T) {
	machine.sealRange(t)
	for range 3 {
		machine.runTransaction(t)
		for index := range machine.states {
			machine.advanceSafePointTo(t, &machine.states[index], machine.takeTimestamp())
		}
		machine.collectGarbage(t)
	}
}

// collectGarbage interleaves transactions and reads with the collection's batches, and may stop it as a crash would.
func (machine *modelMachine) collectGarbage(t *rapid.T) {
	err := machine.store.collectGarbage(machine.drawState(t), func() error {
		machine.checkReads(t)
		switch rapid.IntRange(0, 9).Draw(t, "interruption") {
		case 5, 6:
			machine.runTransaction(t)
		case 7:
			machine.sendAnyCommand(t)
		case 8:
			return errInterrupted
		}
		return nil
	})
	if !errors.Is(err, errInterrupted) {
		require.NoError(t, err)
	}
}

func formatPairs(pairs []*pb.KeyValue) (lines []string) {
	for _, pair := range pairs {
		lines = append(lines, fmt.Sprintf("%x=%x", pair.Key, pair.Value))
	}
	return lines
}

// checkReads compares every kind of read of one span with the reference.
func (machine *modelMachine) checkReads(t *rapid.T) {
	state := *machine.drawState(t)
	view, span := machine.store.makeView(state), drawSpan(t, state)
	timestamp := rapid.SampledFrom([]uint64{machine.now, state.SafePoint, rapid.Uint64Range(state.SafePoint, machine.now).Draw(t, "between")}).Draw(t, "timestamp")
	var expected []*pb.KeyValue
	isBlocked := false
	for _, key := range machine.model.listKeys(span) {
		history := machine.model.getKey(key)
		isBlocked = isBlocked || history.isBlocked(timestamp)
		if value, exists := history.readValue(timestamp); exists {
			expected = append(expected, &pb.KeyValue{Key: key, Value: value})
		}
	}
	compare := func(name string, pairs []*pb.KeyValue, locks []*pb.Lock) {
		if require.Equal(t, isBlocked, len(locks) > 0, name); !isBlocked {
			require.Equal(t, formatPairs(expected), formatPairs(pairs), name)
		}
	}

	response, err := machine.store.engine.Get(view, &pb.GetRequest{Timestamp: timestamp, Keys: machine.model.listKeys(span)})
	require.NoError(t, err)
	compare("get", response.Pairs, response.Locks)

	rowLimit := rapid.SampledFrom([]uint32{1000, 1, 2, 3}).Draw(t, "row_limit")
	request := &pb.ScanRequest{Timestamp: timestamp, Span: span, RowLimit: rowLimit, IsReverse: rapid.Bool().Draw(t, "is_reverse")}
	var pairs []*pb.KeyValue
	for ; request.Span != nil; request.Span = response.RemainingSpan {
		response, err = machine.store.engine.Scan(view, request)
		require.NoError(t, err)
		require.LessOrEqual(t, len(response.Pairs), int(rowLimit))
		pairs = append(pairs, response.Pairs...)
	}
	if request.IsReverse {
		slices.Reverse(pairs)
	}
	compare("scan", pairs, response.Locks)

	fieldIndexes := machine.drawFieldIndexes(t)
	for _, pair := range expected {
		pair.Value = projectTuple(pair.Value, fieldIndexes)
	}
	pairs, locks := machine.scanBlocks(t, view, span, timestamp, uint64(rowLimit), fieldIndexes)
	compare("block scan", pairs, locks)
}

func (machine *modelMachine) scanBlocks(t *rapid.T, view View, span *pb.Span, timestamp, rowLimit uint64, fieldIndexes []uint32) (pairs []*pb.KeyValue, locks []*pb.Lock) {
	scanner := &machine.scanner
	scanner.ResetOutput()
	require.NoError(t, scanner.Start(machine.store.engine, view, span, timestamp, fieldIndexes))
	defer scanner.Finish()
	for covered := (&pb.Span{EndKey: span.StartKey}); !scanner.IsDone(); {
		chunk, err := scanner.ReadChunk(rowLimit)
		require.NoError(t, err)
		if len(chunk.Locks) > 0 {
			return nil, chunk.Locks
		}
		covered = &pb.Span{StartKey: covered.EndKey, EndKey: chunk.EndKey}
		require.False(t, covered.IsEmpty())
		require.LessOrEqual(t, chunk.RowCount, rowLimit)
		for _, pair := range decodeChunk(t, chunk) {
			require.True(t, covered.ContainsKey(pair.Key))
			pairs = append(pairs, pair)
		}
	}
	return pairs, nil
}
