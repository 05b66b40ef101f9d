# With only a machine's role, requests went to us-east-1

**Found by** reading the AWS SDK against docs/archive.md.

**Symptom.** A bucket in any other region would refuse every request, unless `AWS_REGION` was set.

**Cause.** The SDK asks the machine for its region only with `WithEC2IMDSRegion`.

**Fix.** That option would ask during the start, on every machine without a region. So the first request asks instead, and only if the credentials come from the machine's role.
That alone would break a node outside us-east-1 whose bucket is there, which worked. So a region that nobody has configured also follows the `x-amz-bucket-region` of a refusal.

**Tests.** `TestS3RegionComesFromTheMachineWithTheRole`, `TestS3RegionFollowsTheBucketUnlessItIsConfigured`. Both use mocks; nothing ran on AWS.
