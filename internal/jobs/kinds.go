package jobs

import (
	"rangefill/internal/jobs/backup"
	"rangefill/internal/jobs/binlogrecord"
	"rangefill/internal/jobs/indexbuild"
	"rangefill/internal/jobs/indexdrop"
	"rangefill/internal/jobs/indexverify"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/restore"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/tablechange"
	"rangefill/internal/jobs/tableimport"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

// Kind is one kind of job. docs/jobs.md explains how to add one.
type Kind interface {
	owner.Kind
	worker.Kind
}

// MakeKinds returns the kinds of job that one node executes.
func MakeKinds(options sizing.Options) map[pb.JobKind]Kind {
	planner := pipeline.NewPlanner(options)
	return map[pb.JobKind]Kind{
		pb.JobKind_JOB_KIND_INDEX_BUILD:  indexbuild.Kind{Planner: planner},
		pb.JobKind_JOB_KIND_TABLE_CHANGE: tablechange.Kind{Planner: planner, Sizing: options},
		pb.JobKind_JOB_KIND_INDEX_DROP:   indexdrop.Kind{},
		pb.JobKind_JOB_KIND_IMPORT:       tableimport.NewKind(planner),
		pb.JobKind_JOB_KIND_INDEX_VERIFY: indexverify.Kind{Sizing: options},

		pb.JobKind_JOB_KIND_BACKUP:          &backup.Kind{Sizing: options},
		pb.JobKind_JOB_KIND_RESTORE:         &restore.Kind{Sizing: options},
		pb.JobKind_JOB_KIND_RESTORE_INDEXES: restore.IndexKind{Planner: planner},
		pb.JobKind_JOB_KIND_BINLOG:          binlogrecord.Kind{},
	}
}
