package main

import (
	"context"
	"sync"

	"github.com/hollowmere/fairlog/client"
)

// In a behavior with this prefix, the neighbor's calls pass through one SDK client with a token for all tenants.
const gatewayPrefix = "gateway-"

func init() {
	request := client.AppendRequest{Tenant: neighborTenant, Records: [][]byte{payload[:1000]}}
	duplicate, mismatch := request, request
	duplicate.Key, mismatch.ExpectedOffset = "key", new(uint64)
	behaviors[gatewayPrefix+"append"] = appendThroughGateway(request)
	behaviors[gatewayPrefix+"duplicate"] = appendThroughGateway(duplicate)
	behaviors[gatewayPrefix+"mismatch"] = appendThroughGateway(mismatch)
}

var getGateway = sync.OnceValue(newSDKClient)

func appendThroughGateway(request client.AppendRequest) behavior {
	return func(ctx context.Context, _ *connection) { _, _ = getGateway().Append(ctx, request) }
}
