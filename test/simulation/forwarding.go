package simulation

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/forwarding"
	"rangefill/internal/rpc/pb"
)

// forwardedStatement holds the attempts that a home has made. The text of a request is an index in world.forwardedStatements,
// and the insert id of a response is the id of an attempt.
type forwardedStatement struct {
	attempts []*transactionRecord
	// response is the outcome that the sender has found, or nil.
	response *pb.ForwardResponse
}

func (gateway *gateway) serveForwarding() {
	world, opened := gateway.world, newListener(gateway.context, gateway.process)
	pb.RegisterForwardingServer(opened, &forwarding.Home{Runtime: gateway, Backend: gateway.executeForwarded, IsUnresponsive: func(uint64) bool {
		return world.drawFault(world.config.AbandonmentProbability / 10)
	}})
	world.serveRequests(opened)
}

func (gateway *gateway) executeForwarded(ctx context.Context, request *pb.ForwardRequest, proposeResponse forwarding.Proposer) (response *pb.ForwardResponse) {
	world := gateway.world
	statement := world.forwardedStatements[mustSucceed(strconv.Atoi(string(request.Text)))]
	err := gateway.runAttempts(ctx, &txn.RetryPlan{RowKeys: [][]byte{request.RowKey}, IsGroupable: true}, func(attempt *transaction) error {
		statement.attempts = append(statement.attempts, attempt.record)
		response = &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED, InsertId: uint64(attempt.record.id)}
		attempt.RequireApproval(func(id *pb.CommitID) func(context.Context) error {
			return proposeResponse(&pb.ForwardResponse{Outcome: response.Outcome, InsertId: response.InsertId, Commit: id})
		})
		rowID := getRowID(request.RowKey)
		if world.drawChance(0.05) {
			// This makes a member leave its group.
			if _, err := attempt.readRows(ctx, []int{(rowID + 1) % hotRowCount}); err != nil {
				return err
			}
		}
		return attempt.updateRows(ctx, []int{rowID})
	})
	switch {
	case errors.Is(err, txn.ErrOutcomeUnknown):
		return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_UNKNOWN}
	case err != nil:
		return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_FAILED}
	}
	return response
}

// tryForwarding reports whether it has sent an update of rowID to the row's home. It abandons that home at a random time.
func (gateway *gateway) tryForwarding(ctx context.Context, rowID int) bool {
	world := gateway.world
	homeName := world.gateways[rowID%gatewayCount].name
	if homeName == gateway.name || !world.drawChance(world.config.ForwardProbability) {
		return false
	}
	timeout := connectionTimeout
	if world.drawFault(world.config.AbandonmentProbability) {
		timeout = world.drawDuration(0, 80*time.Millisecond)
	}
	ctx, abandon := gateway.WithTimeout(ctx, timeout)
	defer abandon()
	stream, err := pb.NewForwardingClient(connection{world, gateway.process, homeName}).Execute(ctx)
	if err != nil {
		return false
	}
	statement, text := new(forwardedStatement), strconv.Itoa(len(world.forwardedStatements))
	world.forwardedStatements = append(world.forwardedStatements, statement)
	call := forwarding.StartCall(stream, &pb.ForwardRequest{Text: []byte(text), RowKey: world.makeRowKey(rowID), NeedsApproval: true})
	if world.drawChance(0.1) {
		defer gateway.AfterFunc(world.drawDuration(0, 50*time.Millisecond), call.Interrupt).Stop()
	}
	if response := call.WaitForOutcome(gateway.transactions); !gateway.isCrashed && response.Outcome != pb.ForwardOutcome_FORWARD_OUTCOME_UNKNOWN {
		world.recordForwardOutcome(statement, response)
	}
	return true
}

func (world *world) recordForwardOutcome(statement *forwardedStatement, response *pb.ForwardResponse) {
	if statement.response = response; response.Outcome == pb.ForwardOutcome_FORWARD_OUTCOME_ABANDONED {
		world.statistics.AbandonedForwardCount++
	}
	if response.Commit == nil {
		return
	}
	world.statistics.ResolvedForwardCount++
	world.finishTransaction(world.history.transactions[response.InsertId], outcomeCommitted)
}

// finishTransaction may be called by both the home and the sender of a statement.
func (world *world) finishTransaction(record *transactionRecord, result outcome) {
	if record.outcome == outcomeUnknown {
		world.history.finishTransaction(record, result)
	} else if record.outcome != result {
		world.reportViolation("the home and the sender disagree on the outcome of transaction %d", record.id)
	}
}

// finishForwardedStatements requires that only the attempt which a sender has reported has written anything.
func (world *world) finishForwardedStatements() {
	for _, statement := range world.forwardedStatements {
		for _, record := range slices.DeleteFunc(statement.attempts, func(record *transactionRecord) bool { return len(record.writes) == 0 }) {
			if response := statement.response; response != nil && (response.Outcome != pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED || response.InsertId != uint64(record.id)) {
				world.finishTransaction(record, outcomeAborted)
			}
		}
	}
}
