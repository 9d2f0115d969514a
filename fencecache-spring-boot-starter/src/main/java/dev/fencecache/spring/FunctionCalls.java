package dev.fencecache.spring;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Decides from a query's text whether it may call a function that writes. */
final class FunctionCalls {
  /** A name before a parenthesis. With a schema or quotes, it matches no known name. */
  private static final Pattern NAME =
      Pattern.compile("(\\.\\s*+)?\\b([\\w$]++\"?)\\s*+\\(", Pattern.UNICODE_CHARACTER_CLASS);

  /**
   * Keywords, types, and the built-in functions of PostgreSQL that ORMs and queries often use. An
   * application can overload a name, so verbs such as {@code sign} and {@code replace} are omitted.
   */
  private static final Set<String> READ_ONLY_NAMES =
      Set.of(
          """
          all and any array as asymmetric between by case cube distinct else escape except exists
          fetch filter first from group grouping having ilike in intersect is join lateral like limit
          materialized not offset on or over rollup row select sets some symmetric then to union
          using values when where zone
          bit char character decimal float interval numeric time timestamp timestamptz varchar varying
          cast coalesce greatest least nullif
          array_agg avg bool_and bool_or count every max min mode percentile_cont percentile_disc
          stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance
          cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank row_number
          abs acos asin atan atan2 cbrt ceil ceiling cos degrees div exp floor ln log10 mod pi
          pow power radians random round sin sqrt tan trunc width_bucket
          ascii btrim char_length character_length chr concat concat_ws initcap
          left length lower lpad ltrim md5 octet_length overlay position regexp_like regexp_match
          regexp_matches regexp_replace regexp_split_to_array right rpad rtrim
          split_part starts_with strpos substr substring trim upper
          age clock_timestamp current_time current_timestamp date date_bin date_part date_trunc
          extract localtime localtimestamp make_date make_interval make_time make_timestamp now
          timezone to_char to_date to_number to_timestamp
          array_append array_cat array_length array_position array_remove array_to_string cardinality
          generate_series string_to_array unnest
          json_agg json_array_elements json_array_length json_build_array json_build_object
          json_extract_path json_extract_path_text json_object_agg jsonb_agg jsonb_array_elements
          jsonb_array_elements_text jsonb_array_length jsonb_build_array jsonb_build_object jsonb_each
          jsonb_exists jsonb_extract_path jsonb_extract_path_text jsonb_object_agg jsonb_path_exists
          jsonb_path_query jsonb_path_query_first jsonb_typeof row_to_json to_json to_jsonb
          phraseto_tsquery plainto_tsquery setweight to_tsquery to_tsvector ts_headline ts_rank
          ts_rank_cd websearch_to_tsquery
          """
              .strip()
              .split("\\s+", -1));

  private FunctionCalls() {}

  static boolean canWrite(String sql) {
    return NAME.matcher(sql)
        .results()
        .anyMatch(
            call ->
                call.group(1) != null
                    || !READ_ONLY_NAMES.contains(call.group(2).toLowerCase(Locale.ROOT)));
  }
}
