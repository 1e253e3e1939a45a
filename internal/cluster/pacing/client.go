package pacing

import (
	"cmp"
	"context"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Reporter sends a gateway's statement latencies to the Controller. The zero value is ready.
type Reporter [classCount]Recorder

// Run sends one report per window that has statements, until ctx ends.
func (reporter *Reporter) Run(ctx context.Context, runtime concurrency.Runtime, sendReport func(context.Context, *pb.LatencyReport) error) {
	for concurrency.SleepUntilTick(ctx, runtime, windowDuration) == nil {
		report := &pb.LatencyReport{ReadCounts: reporter[ClassRead].DrainCounts(), WriteCounts: reporter[ClassWrite].DrainCounts()}
		if report.ReadCounts != nil || report.WriteCounts != nil {
			sendContext, cancel := runtime.WithTimeout(ctx, 4*pollDuration)
			_ = sendReport(sendContext, report) // A late report would describe another budget.
			cancel()
		}
	}
}

// PollFunction calls Controller.PollBudget on the meta leader.
type PollFunction func(ctx context.Context, known *pb.PacingBudget) (*pb.PacingBudget, error)

// FollowBudget calls applyBudget after each change of the budget and at least every pollDuration or so,
// until it returns false or ctx ends. Meanwhile the Controller assumes that bulk work is running.
func FollowBudget(ctx context.Context, runtime concurrency.Runtime, pollBudget PollFunction, applyBudget func(Budget) (isContinued bool)) {
	const unknownBudget = -1
	known, lastPositive := &pb.PacingBudget{Budget: unknownBudget}, InitialBudget
	for ctx.Err() == nil {
		pollContext, cancel := runtime.WithTimeout(ctx, 4*pollDuration)
		response, err := pollBudget(pollContext, known)
		cancel()
		budget := lastPositive
		if err == nil {
			known, budget = response, Budget(response.Budget)
		} else {
			known = &pb.PacingBudget{Budget: unknownBudget, State: known.State}
			_ = concurrency.Sleep(ctx, runtime, windowDuration)
		}
		if lastPositive = cmp.Or(budget, lastPositive); !applyBudget(budget) {
			return
		}
	}
}
