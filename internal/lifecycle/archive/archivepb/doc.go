// Package archivepb has the manifests of an archive's objects.
package archivepb
