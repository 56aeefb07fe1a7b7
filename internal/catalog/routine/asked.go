package routine

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// SettingNames is a set of settings. It is their sorted names with spaces between, so that sets can be compared.
type SettingNames string

// AllSettings stands for a setting that is named only at run time.
const AllSettings SettingNames = "*"

// ConversionSettings decide how values become text or local times, and back.
const ConversionSettings SettingNames = "bytea_output datestyle extra_float_digits intervalstyle lc_monetary lc_numeric lc_time quote_all_identifiers timezone xmlbinary"

// With returns the union of two sets.
func (n SettingNames) With(more SettingNames) SettingNames {
	if n == "" || more == "" || n == more {
		return max(n, more)
	}
	names := strings.Fields(string(n + " " + more))
	slices.Sort(names)
	return SettingNames(strings.Join(slices.Compact(names), " "))
}

// Has reports whether the set may hold a setting, whose name is in lower case.
func (n SettingNames) Has(name string) bool {
	names := strings.Fields(string(n))
	return slices.Contains(names, name) || slices.Contains(names, string(AllSettings))
}

var (
	// converts matches the built-in functions, and the types in casts, that may go by the ConversionSettings.
	converts = regexp.MustCompile(`^(to_(char|date|timestamp|number)|date(_\w+)?|extract|age|make_timestamptz|time(stamp)?(tz)?|interval|money|` +
		`text|varchar|bpchar|name|citext|hstore|concat(_ws)?|format|quote_(literal|nullable|ident)|jsonb_path_\w+_tz|array_to_string|\w*to_jsonb?|jsonb?_(build_\w+|\w*agg))$`)
	parsesWords   = regexp.MustCompile(`to_ts(vector|query)$|^ts_headline$`)
	followsSchema = regexp.MustCompile(`^(current_schemas?|(to_)?reg(class|type|proc|procedure)|pg_\w+_is_visible)$`)
)

// SettingsAsked returns the settings by which PostgreSQL may evaluate one node.
func SettingsAsked(node *pg.Node) SettingNames {
	switch n := node.GetNode().(type) {
	case *pg.Node_RangeVar:
		if n.RangeVar.Relname == "pg_settings" {
			return AllSettings
		}
	case *pg.Node_VariableShowStmt:
		return SettingNames(strings.ToLower(n.VariableShowStmt.Name))
	case *pg.Node_SqlvalueFunction:
		if n.SqlvalueFunction.Op == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA {
			return "search_path"
		}
	case *pg.Node_XmlExpr, *pg.Node_JsonObjectConstructor, *pg.Node_JsonArrayConstructor, *pg.Node_JsonObjectAgg, *pg.Node_JsonArrayAgg:
		return ConversionSettings
	case *pg.Node_AExpr:
		if nameOf(n.AExpr.Name).Name == "||" {
			return ConversionSettings
		}
	case *pg.Node_TypeCast:
		if from := n.TypeCast.Arg; from.GetAConst() == nil && from.GetParamRef() == nil { // those are read before the query starts
			return settingsBehind(nameOf(n.TypeCast.TypeName.Names).Name)
		}
	case *pg.Node_FuncCall:
		name, args := nameOf(n.FuncCall.Funcname).Name, n.FuncCall.Args
		if name != "current_setting" || args == nil {
			return settingsBehind(name)
		}
		if setting := constantOf(args[0]).GetSval(); setting != nil {
			return SettingNames(strings.ToLower(setting.Sval))
		}
		return AllSettings
	}
	return ""
}

func settingsBehind(name string) SettingNames {
	switch {
	case converts.MatchString(name):
		return ConversionSettings
	case parsesWords.MatchString(name):
		return "default_text_search_config"
	case followsSchema.MatchString(name):
		return "search_path"
	}
	return ""
}
