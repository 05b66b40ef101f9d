package sdk

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A refusal of the token without a Failure comes from a proxy, or from another service at the node's address. A proxy
// would refuse it at every node, so it is final only once two addresses have given one, with no successful call between.

// getRefusalInterceptors applies convertBareRefusal to the calls of a connection of node.
func (c *Client) getRefusalInterceptors(node *node) []grpc.DialOption {
	interceptUnary := func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if err == nil && c.refusingNodes.Load() != nil {
			c.refusingNodes.Store(nil)
		}
		return c.convertBareRefusal(node, err)
	}
	interceptStream := func(
		ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		if err != nil {
			return nil, err
		}
		return &convertingStream{stream, c, node}, nil
	}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptUnary), grpc.WithChainStreamInterceptor(interceptStream)}
}

type convertingStream struct {
	grpc.ClientStream
	client *Client
	node   *node
}

func (s *convertingStream) RecvMsg(message any) error {
	return s.client.convertBareRefusal(s.node, s.ClientStream.RecvMsg(message))
}

// convertBareRefusal returns err, which may be nil, or the status of a server without fairlog's services.
func (c *Client) convertBareRefusal(source *node, err error) error {
	if code := status.Code(err); code != codes.Unauthenticated && code != codes.PermissionDenied || source.id.Load() == 0 || findFailure(err) != nil {
		return err
	}
	c.lock()
	defer c.mutex.Unlock()
	refusing := c.refusingNodes.Load()
	if refusing == nil {
		refusing = &map[*node]bool{}
		c.refusingNodes.Store(refusing)
	}
	if (*refusing)[source] = true; len(*refusing) >= min(2, len(c.nodesByID)) {
		return err
	}
	return status.Error(codes.Unimplemented, status.Convert(err).Message())
}
