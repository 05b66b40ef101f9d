package keyindex

import "testing"

func TestSampleLowersTheEstimateOfStreamBytesAfterTheExpiryOfAnImport(t *testing.T) {
	const importedCount, laterCount, laterInterval = 90_000, 10_000, 1_000_000
	f := newFixture(t, Options{})
	for number := range importedCount + laterCount {
		commitTime := int64(number+1) + int64(max(number-importedCount, 0))*laterInterval
		f.PutStreamVersion(1, makeTestStream(number%7), uint64(number/7)+1, StreamLocation{CommitTime: commitTime, FirstOffset: uint64(number), BodyBytes: 1})
	}
	f.checkpointAndMerge()
	total := f.EstimateStreamBytes(1)
	f.SetStreamHorizon(1, importedCount+1)
	if actual := f.EstimateStreamBytes(1); actual < total/2 {
		t.Fatalf("estimate without a sample = %d, expected about %d from one section", actual, total)
	}
	f.SampleStreamEntries(1)
	f.manual.RunUntilIdle()
	if actual, expected := f.EstimateStreamBytes(1), total/10; actual < expected*3/4 || actual > expected*5/4 {
		t.Errorf("estimate after the sample = %d, expected about %d", actual, expected)
	}
}
