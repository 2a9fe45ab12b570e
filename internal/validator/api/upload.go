package api

import (
	"context"
	"io"
	"sync/atomic"

	"connectrpc.com/connect"
)

// upload is a request's body. Its bytes count as unread until they make a whole message, since a connection may have
// been vouched for by a request that anyone can replay.
type upload struct {
	io.ReadCloser
	visitor *visitor
	partial atomic.Int64
}

type uploadKey struct{}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.ReadCloser.Read(p)
	u.visitor.hold(unreadBytes, n)
	u.partial.Add(int64(n))
	if err != nil {
		u.release()
	}
	return n, err
}

func (u *upload) release() { u.visitor.hold(unreadBytes, -int(u.partial.Swap(0))) }

// releaseMessages is an interceptor that releases a stream's bytes message by message. A unary body just ends.
type releaseMessages struct{ connect.UnaryInterceptorFunc }

func (releaseMessages) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (releaseMessages) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if u, ok := ctx.Value(uploadKey{}).(*upload); ok {
			conn = releasingStream{conn, u}
		}
		return next(ctx, conn)
	}
}

type releasingStream struct {
	connect.StreamingHandlerConn
	upload *upload
}

func (s releasingStream) Receive(message any) error {
	defer s.upload.release()
	return s.StreamingHandlerConn.Receive(message)
}
