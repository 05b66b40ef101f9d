package checker

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// retentionMargin is the tenants' retention_age beyond the duration of the run. No record reaches that age,
	// so the trim check reports any record that a wrong clock expires.
	retentionMargin = 24 * time.Hour
	// retentionPeriod covers one pass of each leader over its logs.
	retentionPeriod = 1500 * time.Millisecond
)

func (i *injector) skewClocks(ctx context.Context, nodeIDs ...uint32) error {
	const twoDays, tenYears = 2 * retentionMargin, 3650 * 24 * time.Hour
	offset := drawElement(i.random, []time.Duration{-tenYears, -twoDays, twoDays, tenYears})
	err := i.setFaultsBriefly(ctx, nodeIDs, &fairlogv1.SetFaultsRequest{ClockOffset: durationpb.New(offset)})
	sleepFor(ctx, retentionPeriod)
	return err
}

func (i *injector) skewOneClock(ctx context.Context) error { return i.skewClocks(ctx, i.drawNode()) }

func (i *injector) skewAllClocks(ctx context.Context) error {
	return i.skewClocks(ctx, i.listUnimpairedNodes()...)
}
