package layers_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"strings"
	"testing"
)

// An outside program cannot import an internal package, so it can neither construct nor name one of its types.
func TestExportedDeclarationsOfPublicPackagesNameNoInternalType(t *testing.T) {
	fileSet := token.NewFileSet()
	for _, line := range listPackages(t, "-f", `{{if ne .Name "main"}}{{.ImportPath}} {{join .GoFiles " "}} {{join .CgoFiles " "}}{{end}}`, module+"...") {
		fields := strings.Fields(line)
		directory := strings.TrimPrefix(fields[0], module)
		if strings.HasPrefix(directory, "internal/") {
			continue
		}
		for _, name := range fields[1:] {
			file, err := parser.ParseFile(fileSet, filepath.Join("../../..", directory, name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for _, selector := range findExportedInternalTypes(file) {
				t.Errorf("%s: an exported declaration names the internal type %s.%s", fileSet.Position(selector.Pos()), selector.X, selector.Sel)
			}
		}
	}
}

// findExportedInternalTypes returns the types of internal packages in the exported signatures, fields and variable types of file.
// It permits a type alias, which gives the type a public name.
func findExportedInternalTypes(file *ast.File) (selectors []*ast.SelectorExpr) {
	isInternal := map[string]bool{}
	for _, specification := range file.Imports {
		importPath := strings.Trim(specification.Path.Value, `"`)
		name := path.Base(importPath)
		if specification.Name != nil {
			name = specification.Name.Name
		}
		isInternal[name] = strings.HasPrefix(importPath, module+"internal/")
	}
	ast.FileExports(file)
	var visitNode func(ast.Node) bool
	visitNode = func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if node.Recv == nil || isExportedReceiver(node.Recv.List[0].Type) {
				ast.Inspect(node.Type, visitNode)
			}
			return false
		case *ast.ValueSpec:
			if node.Type != nil {
				ast.Inspect(node.Type, visitNode)
			}
			return false
		case *ast.TypeSpec:
			return !node.Assign.IsValid()
		case *ast.SelectorExpr:
			if qualifier, ok := node.X.(*ast.Ident); ok && isInternal[qualifier.Name] {
				selectors = append(selectors, node)
			}
		}
		return true
	}
	ast.Inspect(file, visitNode)
	return selectors
}

func isExportedReceiver(receiverType ast.Expr) bool {
	for node := range ast.Preorder(receiverType) {
		if name, ok := node.(*ast.Ident); ok {
			return name.IsExported()
		}
	}
	return false
}
