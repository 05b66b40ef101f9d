package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const defaultRegion = "us-east-1"

func checkS3Address(address *url.URL) error {
	query := address.Query()
	for parameter := range query {
		if !slices.Contains([]string{"endpoint", "region", "addressing"}, parameter) {
			return fmt.Errorf("the URL has the parameter %q, expected endpoint, region or addressing", parameter)
		}
	}
	if addressing := query.Get("addressing"); query.Has("addressing") && addressing != "path" && addressing != "virtual" {
		return fmt.Errorf("the URL has addressing=%q, expected path or virtual", addressing)
	}
	if strings.HasSuffix(address.Host, "--x-s3") || strings.HasSuffix(address.Host, "--xa-s3") { // AWS reserves these suffixes.
		return fmt.Errorf("%s is a directory bucket, whose listings are not ordered; expected a general purpose bucket", address.Host)
	}
	return nil
}

func openS3(address *url.URL) (Bucket, error) {
	if err := checkS3Address(address); err != nil {
		return nil, err
	}
	query := address.Query()
	httpClient := awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConnsPerHost = transport.MaxIdleConns // There is only one host.
	}).WithDialerOptions(func(dialer *net.Dialer) { dialer.Control = limitUnsentBytes })
	settings, err := config.LoadDefaultConfig(context.Background(), config.WithHTTPClient(httpClient),
		config.WithRegion(query.Get("region")), config.WithBaseEndpoint(query.Get("endpoint")),
		config.WithRequestChecksumCalculation(aws.RequestChecksumCalculationWhenRequired),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired))
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	b := &s3Bucket{
		name: address.Host, prefix: strings.TrimPrefix(strings.TrimRight(address.Path, "/")+"/", "/"),
		isRegionConfigured: settings.Region != "",
	}
	if !b.isRegionConfigured && aws.IsCredentialsProvider(settings.Credentials, (*ec2rolecreds.Provider)(nil)) {
		b.regionSource.Store(imds.NewFromConfig(settings))
	}
	b.client.Store(s3.NewFromConfig(settings, func(options *s3.Options) {
		options.Region, options.HTTPClient = cmp.Or(options.Region, defaultRegion), progressClient{options.HTTPClient}
		options.UsePathStyle = query.Get("addressing") == "path" || !query.Has("addressing") && options.BaseEndpoint != nil
	}))
	return b, nil
}

func (b *s3Bucket) setRegion(region string) {
	b.client.Store(s3.New(b.client.Load().Options(), func(options *s3.Options) { options.Region = region }))
}

// callInRegion runs request. Without a configured region, it starts with that of the machine whose role has the
// credentials, and changes to the one that a refusal names as the bucket's.
func (b *s3Bucket) callInRegion(ctx context.Context, request func(context.Context, *s3.Client) error) error {
	if source := b.regionSource.Load(); source != nil {
		output, err := source.GetRegion(ctx, nil)
		if err != nil {
			return fmt.Errorf("AWS_REGION is not set, and the machine's region is unknown: %w", err)
		}
		b.setRegion(output.Region)
		b.regionSource.Store(nil)
	}
	client := b.client.Load()
	err := request(ctx, client)
	if refusal, isRefusal := errors.AsType[*awshttp.ResponseError](err); isRefusal && !b.isRegionConfigured {
		if region := refusal.Response.Header.Get("X-Amz-Bucket-Region"); region != "" && region != client.Options().Region {
			b.setRegion(region)
			return request(ctx, b.client.Load())
		}
	}
	return err
}

// GetEndpoint returns the S3 server of a result of Open, which the environment or ~/.aws can name in place of the URL.
// It returns "" for AWS itself and for a directory.
func GetEndpoint(bucket Bucket) string {
	if b, isS3 := bucket.(*s3Bucket); isS3 {
		return aws.ToString(b.client.Load().Options().BaseEndpoint)
	}
	return ""
}
