package main

import (
	"errors"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hollowmere/fairlog/internal/platform/decimal"
)

// applyFlagRules replaces the flag library's silent conversions for one flag.
func applyFlagRules(flag *pflag.Flag) {
	// The help recognizes a zero default by the value's type, or else by these texts.
	if flag.DefValue == "0s" {
		flag.DefValue = "0"
	}
	switch flag.Value.Type() {
	case "stringArray": // Repeatable, and each value is free text.
	case "stringSlice":
		flag.Value = listValue{flag.Value}
		if flag.DefValue == "[]" {
			flag.DefValue = ""
		}
	default:
		flag.Value = &singleValue{Value: flag.Value}
	}
}

// singleValue is a flag value that records a repetition with another value, of which the flag library would keep the last.
// It reads a zero-padded integer as decimal.
type singleValue struct {
	pflag.Value
	texts []string
}

func (v *singleValue) Set(text string) error {
	if strings.HasPrefix(strings.TrimPrefix(v.Type(), "u"), "int") {
		text = decimal.RemovePadding(text)
	}
	if !slices.Contains(v.texts, text) {
		v.texts = append(v.texts, text)
	}
	return v.Value.Set(text)
}

// overridesAnnotation marks a command whose settings are layered, so that a later flag overrides an earlier one.
const overridesAnnotation = "overrides"

// validateSingleValues refuses a flag with several values. An error from Set would print the value, which can be a token.
func validateSingleValues(command *cobra.Command) (err error) {
	if _, hasOverrides := command.Annotations[overridesAnnotation]; hasOverrides {
		return nil
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if value, ok := flag.Value.(*singleValue); ok && len(value.texts) > 1 {
			err = newUsageError("--%s is given with %d different values, expected one", flag.Name, len(value.texts))
		}
	})
	return err
}

// listValue is a flag value in the syntax of splitList. A repetition adds elements.
type listValue struct{ pflag.Value }

func (v listValue) Set(text string) error {
	elements, err := splitList(text)
	if err != nil {
		return err
	}
	return v.Value.Set(strings.Join(elements, ","))
}

// splitList splits text at commas, and removes the white space around each element.
func splitList(text string) (elements []string, err error) {
	if text == "" {
		return nil, nil
	}
	for element := range strings.SplitSeq(text, ",") {
		if element = strings.TrimSpace(element); element == "" || strings.ContainsFunc(element, unicode.IsSpace) {
			return nil, errors.New("expected a list with one comma between elements, and no empty element")
		}
		elements = append(elements, element)
	}
	return elements, nil
}
