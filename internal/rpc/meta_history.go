package rpc

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"rangefill/internal/rpc/pb"
)

const (
	positionMetadataKey = "rangefill-meta-position-bin"
	unconfirmedPrefix   = "the stores have not confirmed the meta nodes' data: "
)

// ErrHistoryReplaced rejects the call of a client that has used another history of meta.
var ErrHistoryReplaced = status.Error(codes.Unavailable, "the meta nodes' data was replaced by a copy while this process ran")

// WithConfirmedHistory makes a meta node reject the calls with the returned context, unless the stores have
// confirmed its history and that contains knownPosition, which may be nil.
func WithConfirmedHistory(ctx context.Context, knownPosition *pb.MetaPosition) context.Context {
	encoded, _ := knownPosition.MarshalVT() // A MetaPosition always encodes.
	return metadata.AppendToOutgoingContext(ctx, positionMetadataKey, string(encoded))
}

// GetKnownPosition returns the argument of the caller's WithConfirmedHistory, as an empty message if that
// was nil. It returns nil for any other call.
func GetKnownPosition(ctx context.Context) (*pb.MetaPosition, error) {
	values := metadata.ValueFromIncomingContext(ctx, positionMetadataKey)
	if len(values) == 0 {
		return nil, nil
	}
	position := &pb.MetaPosition{}
	return position, position.UnmarshalVT([]byte(values[0]))
}

// NewUnconfirmedError returns the transient error of a meta node that may run on an old copy of its data.
func NewUnconfirmedError(reason string) error {
	return status.Error(codes.Unavailable, unconfirmedPrefix+reason)
}

// IsUnconfirmedError reports whether err is from NewUnconfirmedError. The call had no effect.
func IsUnconfirmedError(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), unconfirmedPrefix)
}
