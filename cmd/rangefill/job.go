package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/platform/concurrency"
)

const watchInterval = 500 * time.Millisecond

// recentEventCount is the number of latest events among which `job show` prints claims too.
const recentEventCount = 10

func newJobCommand() *cobra.Command {
	command := newParentCommand("job", "Observe and control index builds and other jobs",
		newJobListCommand(), newJobShowCommand(), newJobWatchCommand(),
		newJobControlCommand("pause", "Pause a job; its checkpoints are kept", (*queue.Client).Pause),
		newJobControlCommand("resume", "Resume a paused job", (*queue.Client).Resume),
		newJobControlCommand("cancel", "Start the rollback of a job", (*queue.Client).Cancel))
	command.Long = "Observe and control index builds and other jobs. Without an ID, a command applies to the only unfinished job.\n" +
		"If there is none, show and watch report the latest job."
	return command
}

func newJobListCommand() *cobra.Command {
	var isAllRequested bool
	command := addJSONFlag(makeClientCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the jobs, oldest first",
		Example: "  rangefill job list --dir /tmp/shop --json",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		listStatuses := client.Jobs.ListStatuses
		if isAllRequested {
			listStatuses = client.Jobs.ListAllStatuses
		}
		jobs, err := listStatuses(command.Context())
		if err != nil {
			return err
		}
		return printReport(command, jobs, func(output io.Writer) {
			printRow(output, "ID", "KIND", "TABLE", "INDEXES", "STATE", "ROWS", "PROGRESS", "DETAILS")
			for _, job := range jobs {
				printRow(output, job.ID, job.Kind, job.Table, strings.Join(job.Indexes, ","), formatJobState(job), formatCount(job.RowsTotal), formatJobForecast(job), job.WaitReason+job.Error)
			}
		})
	}))
	command.Flags().BoolVar(&isAllRequested, "all", false, "also list finished drops and verifications of indexes")
	return command
}

// makeJobCommand completes a command that takes an optional job id.
func makeJobCommand(command *cobra.Command, action func(*cobra.Command, *admin.Client, *queue.JobStatus) error) *cobra.Command {
	var jobID uint64
	command.Example = fmt.Sprintf("  rangefill job %s --dir /tmp/shop 1", command.Name())
	command.Args = cobra.MatchAll(cobra.MaximumNArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
		if len(arguments) == 1 {
			if jobID, err = strconv.ParseUint(arguments[0], 10, 64); err != nil {
				return fmt.Errorf("job ID %q must be a number from `rangefill job list`", arguments[0])
			}
		}
		return nil
	})
	return addJSONFlag(makeClientCommand(command, func(command *cobra.Command, client *admin.Client, arguments []string) (err error) {
		var job *queue.JobStatus
		if len(arguments) == 0 {
			job, err = findDefaultJob(command.Context(), client.Jobs)
		} else if job, err = client.Jobs.GetStatus(command.Context(), jobID); errors.Is(err, queue.ErrJobNotFound) {
			err = fmt.Errorf("%w; `rangefill job list` shows the jobs", err)
		}
		if err != nil {
			return err
		}
		return action(command, client, job)
	}))
}

func findDefaultJob(ctx context.Context, client *queue.Client) (*queue.JobStatus, error) {
	jobs, err := client.ListStatuses(ctx)
	if err != nil {
		return nil, err
	}
	switch unfinished := slices.DeleteFunc(slices.Clone(jobs), (*queue.JobStatus).IsFinished); {
	case len(jobs) == 0:
		return nil, errors.New("there is no job; CREATE INDEX starts one")
	case len(unfinished) == 0:
		return jobs[len(jobs)-1], nil
	case len(unfinished) == 1:
		return unfinished[0], nil
	default:
		return nil, newUsageError("%d jobs are unfinished; give an ID from `rangefill job list`", len(unfinished))
	}
}

func newJobShowCommand() *cobra.Command {
	return makeJobCommand(&cobra.Command{
		Use:   "show [ID]",
		Short: "Show a job's progress, subtasks and events",
	}, func(command *cobra.Command, _ *admin.Client, job *queue.JobStatus) error {
		return printReport(command, job, func(output io.Writer) { printJob(output, job) })
	})
}

func printJob(output io.Writer, job *queue.JobStatus) {
	fmt.Fprintln(output, strings.Join(formatJobProgress(job), "\n"))
	fmt.Fprintf(output, "\nCheckpoints:\t%s, of at most %s rows\n", formatCount(job.CheckpointCount), formatCount(job.CheckpointRowLimit))
	fmt.Fprintf(output, "Redone:\t%s interrupted claims (at most one checkpoint each), %s rows rescanned for lost runs\n", formatCount(job.InterruptedClaimCount), formatCount(job.RowsRescanned))
	fmt.Fprintf(output, "Rejections:\t%s stale epoch, %s stale token\n", formatCount(job.StaleEpochRejectionCount), formatCount(job.StaleTokenRejectionCount))
	if len(job.ActiveSubtasks) > 0 {
		fmt.Fprintln(output)
		printRow(output, "SUBTASK", "PHASE", "WORKER", "FENCING TOKEN", "ROWS")
		for _, subtask := range job.ActiveSubtasks {
			printRow(output, subtask.ID, subtask.Phase, subtask.Worker, subtask.FencingToken, formatCount(subtask.RowCount))
		}
	}
	fmt.Fprintln(output)
	printRow(output, "TIME", "EVENT", "DETAILS")
	omittedCount := 0
	for index, event := range job.Events {
		if event.Kind == queue.ClaimEventKind && index < len(job.Events)-recentEventCount {
			omittedCount++
			continue
		}
		printRow(output, event.Time.Local().Format(time.DateTime+".000"), event.Kind, event.Message)
	}
	if omittedCount > 0 {
		fmt.Fprintf(output, "--json also lists %d earlier claims.\n", omittedCount)
	}
}

func newJobWatchCommand() *cobra.Command {
	return makeJobCommand(&cobra.Command{
		Use:   "watch [ID]",
		Short: "Follow a job until it ends",
		Long: `Follow a job until it ends: progress per phase, rate, ETA and the reason for any wait.
With --json, print one object per line. The exit status is 1 if the job rolls back.`,
	}, func(command *cobra.Command, client *admin.Client, job *queue.JobStatus) (err error) {
		display := newProgressDisplay(command.OutOrStdout())
		for {
			if !isJSONRequested(command) {
				display.showJob(job)
			} else if err := json.NewEncoder(command.OutOrStdout()).Encode(job); err != nil {
				return err
			}
			if job.IsFinished() {
				return client.Jobs.Wait(command.Context(), job.ID)
			}
			if err := concurrency.Sleep(command.Context(), concurrency.System, watchInterval); err != nil {
				return err
			}
			if job, err = client.Jobs.GetStatus(command.Context(), job.ID); err != nil {
				return err
			}
		}
	})
}

func newJobControlCommand(name, summary string, control func(*queue.Client, context.Context, uint64) error) *cobra.Command {
	return makeJobCommand(&cobra.Command{
		Use:   name + " [ID]",
		Short: summary,
	}, func(command *cobra.Command, client *admin.Client, job *queue.JobStatus) error {
		if err := control(client.Jobs, command.Context(), job.ID); err != nil {
			return err
		}
		if name == "cancel" {
			if err := client.PersistChanges(command.Context()); err != nil {
				return err
			}
		}
		job, err := client.Jobs.GetStatus(command.Context(), job.ID)
		if err != nil {
			return err
		}
		return printReport(command, job, func(output io.Writer) { printRow(output, formatJobLine(job)) })
	})
}
