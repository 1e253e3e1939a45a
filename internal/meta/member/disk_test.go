package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"rangefill/internal/rpc"
)

func TestStallEndsStreamWhoseHandlerIsBlocked(t *testing.T) {
	_, server := startSingleMember(t)
	synctest.Test(t, func(t *testing.T) {
		member, result := &Member{}, make(chan error, 1)
		go member.monitorDisk(t.Context(), server)
		go func() {
			result <- member.disk.endStreamOnStall(nil, cancellableStream{ctx: t.Context()}, nil, func(any, grpc.ServerStream) error {
				<-t.Context().Done()
				return nil
			})
		}()
		member.disk.writeStartTime.Store(new(time.Now()))
		time.Sleep(2 * stallDuration)
		require.Len(t, result, 1)
		require.True(t, rpc.IsTransient(<-result))
	})
}
