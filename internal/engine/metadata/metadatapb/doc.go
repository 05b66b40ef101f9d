// Package metadatapb holds the generated messages of the metadata group's state and commands.
package metadatapb
