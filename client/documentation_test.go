package client_test

import (
	"bytes"
	"flag"
	"go/ast"
	"go/format"
	"go/parser"
	"go/printer"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var updatesDocumentation = flag.Bool("update", false, "rewrite the definitions in the doc comments of the aliases")

// aliasPattern matches an alias of internal/sdk, with the definition that ends its doc comment.
var aliasPattern = regexp.MustCompile(`(?m)^(?://\n(?://\t.*\n|//\n)+)?type (\w+) = sdk\.\w+$`)

// go doc does not follow an alias, so each doc comment repeats the definition.
func TestAliasesDocumentTheirFieldsAndMethods(t *testing.T) {
	definitions := loadDefinitions(t)
	for _, path := range []string{"errors.go", "types.go"} {
		actual, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		expected, err := format.Source(aliasPattern.ReplaceAllFunc(actual, func(match []byte) []byte {
			name := string(aliasPattern.FindSubmatch(match)[1])
			comment := "//\n//\t" + strings.ReplaceAll(definitions[name], "\n", "\n//\t")
			return []byte(comment + "\ntype " + name + " = sdk." + name)
		}))
		if err == nil && *updatesDocumentation {
			err = os.WriteFile(path, expected, 0o644)
		} else if err == nil && !bytes.Equal(actual, expected) {
			t.Errorf("%s differs from the definitions in internal/sdk: run go test ./client -run %s -update", path, t.Name())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// loadDefinitions returns the exported fields and methods of each type of internal/sdk, as source text.
func loadDefinitions(t *testing.T) map[string]string {
	paths, _ := filepath.Glob("../internal/sdk/*.go")
	files := token.NewFileSet()
	formatNode := func(node any) string {
		var text strings.Builder
		if err := (&printer.Config{Mode: printer.UseSpaces | printer.TabIndent, Tabwidth: 8}).Fprint(&text, files, node); err != nil {
			t.Fatal(err)
		}
		return text.String()
	}
	definitions := map[string]string{}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(files, path, nil, parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.TypeSpec:
				if structure, ok := node.Type.(*ast.StructType); ok {
					structure.Fields.List = slices.DeleteFunc(structure.Fields.List, func(field *ast.Field) bool {
						return len(field.Names) == 0 || !field.Names[0].IsExported()
					})
				}
				text := strings.ReplaceAll(formatNode(node), "\n\n}", "\n}")
				definitions[node.Name.Name] = "type " + text + definitions[node.Name.Name]
			case *ast.FuncDecl:
				if node.Recv != nil && node.Name.IsExported() {
					node.Body = nil
					definitions[strings.TrimPrefix(formatNode(node.Recv.List[0].Type), "*")] += "\n\n" + formatNode(node)
				}
				return false
			}
			return true
		})
	}
	return definitions
}
