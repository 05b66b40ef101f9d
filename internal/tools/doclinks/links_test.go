// Package doclinks tests the relative links and anchors of the repository's Markdown files.
package doclinks

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

type document struct {
	anchors      map[string]bool
	destinations []string // Of its links and images.
}

// omittedFromAnchor matches the characters of a heading that GitHub omits from its anchor.
var omittedFromAnchor = regexp.MustCompile(`[^\pL\pM\pN_ -]`)

// addAnchor adds the anchor that GitHub gives to heading. A repeated one gets the suffix -1, then -2.
func (d *document) addAnchor(heading ast.Node, source []byte) {
	var title bytes.Buffer
	_ = ast.Walk(heading, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if segment, isText := node.(*ast.Text); isText && isEntering {
			title.Write(segment.Value(source))
		}
		return ast.WalkContinue, nil
	})
	base := strings.ReplaceAll(omittedFromAnchor.ReplaceAllString(strings.ToLower(title.String()), ""), " ", "-")
	anchor := base
	for index := 1; d.anchors[anchor]; index++ {
		anchor = fmt.Sprintf("%s-%d", base, index)
	}
	d.anchors[anchor] = true
}

func parseDocument(source []byte) *document {
	d := &document{anchors: map[string]bool{}}
	root := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	_ = ast.Walk(root, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if isEntering {
			switch node := node.(type) {
			case *ast.Heading:
				d.addAnchor(node, source)
			case *ast.Link:
				d.destinations = append(d.destinations, string(node.Destination))
			case *ast.Image:
				d.destinations = append(d.destinations, string(node.Destination))
			}
		}
		return ast.WalkContinue, nil
	})
	return d
}

// parseDocuments returns the Markdown files of repository by path, without those of hidden and installed directories.
func parseDocuments(repository fs.FS) (map[string]*document, error) {
	documents := map[string]*document{}
	return documents, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		source, err := fs.ReadFile(repository, name)
		documents[name] = parseDocument(source)
		return err
	})
}

// findBrokenLinks returns a sorted description of each link whose file or anchor does not exist in repository.
func findBrokenLinks(t *testing.T, repository fs.FS) (brokenLinks []string) {
	documents, err := parseDocuments(repository)
	if err != nil || documents["README.md"] == nil {
		t.Fatalf("found %d Markdown files with error %v, expected README.md among them", len(documents), err)
	}
	for name, source := range documents {
		for _, destination := range source.destinations {
			link, err := url.Parse(destination)
			if err != nil {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %v", name, err))
				continue
			}
			if link.Scheme != "" || link.Host != "" {
				continue
			}
			target := name
			if link.Path != "" {
				target = path.Join(path.Dir(name), link.Path)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s: no such file", name, destination))
			} else if linked := documents[target]; linked != nil && link.Fragment != "" && !linked.anchors[link.Fragment] {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s: no such heading", name, destination))
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

func TestRepositoryHasNoBrokenLink(t *testing.T) {
	for _, brokenLink := range findBrokenLinks(t, os.DirFS("../../..")) {
		t.Error(brokenLink)
	}
}

func TestOnlyBrokenLinksAreReported(t *testing.T) {
	actual := findBrokenLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("# Title\n[a](#title) [b](docs) [c](docs/a.md#the---flag-2-nodes) [d](docs/a.md#limits-1) [e](https://example.com/x.md)\n" +
			"`[f](code.md)` [g](docs/a.md#limits-2) ![h](absent.png) [i](../outside.md)\n\n| A |\n|---|\n| [j](#absent) |\n")},
		"docs/a.md":         {Data: []byte("# The `--flag`, *2* nodes\n## Limits\n## Limits\n```\n# Limits\n```\n[a](../README.md#title) [b](README.md)")},
		"node_modules/a.md": {Data: []byte("[a](absent.md)")},
	})
	expected := []string{
		"README.md: #absent: no such heading",
		"README.md: ../outside.md: no such file",
		"README.md: absent.png: no such file",
		"README.md: docs/a.md#limits-2: no such heading",
		"docs/a.md: README.md: no such file",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("broken links = %q, expected %q", actual, expected)
	}
}
