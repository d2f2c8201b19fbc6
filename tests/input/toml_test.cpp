#include "common/input/toml.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/refusal.hpp"

namespace plantain {
namespace {

using testing::StartsWith;

TomlValue value_of(const std::string& literal) {
  return parse_toml("\nx = " + literal, "f").table({"x"}).required("x");
}

TEST(Toml, ReadsNestedValuesAfterTheRootIsGone) {
  const TomlTable traffic = parse_toml("[traffic]\r\npps = 5\r\npairs = ['Zürich']\r\n", "f")
                                .table({"traffic"})
                                .required("traffic")
                                .table({"pps", "pairs", "zipf"});
  EXPECT_EQ(traffic.number_or("pps", 0, 0, 10), 5);
  EXPECT_EQ(traffic.number_or("zipf", 1.5, 0, 10), 1.5);
  EXPECT_EQ(traffic.array_or_empty("pairs").at(0).string(), "Zürich");
}

TEST(Toml, AnUnknownKeyIsRefusedWithItsLineAndTheNearestKnownOne) {
  EXPECT_EQ(refusal_of([] {
              parse_toml("seed = 1\ncots = 2", "f").table({"seed", "cost"});
            }),
            R"(f:2: unknown key "cots"; did you mean "cost"?)");
  EXPECT_EQ(refusal_of([] {
              value_of("{ delay = 2 }").table({"delay_ms", "loss"});
            }),
            R"(f:2: x: unknown key "delay"; did you mean "delay_ms"?)");
  EXPECT_EQ(refusal_of([] {
              value_of("{ B = 2 }").table({"a", "b"});
            }),
            R"(f:2: x: unknown key "B"; did you mean "b"?)");
  EXPECT_EQ(refusal_of([] {
              value_of("{ banana = 2 }").table({"seed", "cost"});
            }),
            R"(f:2: x: unknown key "banana"; expected one of "seed", "cost")");
}

TEST(Toml, WrongTypesAndValuesOutOfRangeAreRefused) {
  for (const char* literal : {"0", "11", "1.5", "true"}) {
    EXPECT_EQ(refusal_of([&] { value_of(literal).integer(1, 10); }),
              "f:2: x: must be a whole number from 1 to 10");
  }
  for (const char* literal : {"nan", "inf", "-0.1", "true"}) {
    EXPECT_EQ(refusal_of([&] { value_of(literal).number(0, 1); }), "f:2: x: must be a number from 0 to 1");
  }
  EXPECT_EQ(refusal_of([] { value_of("'3'").integer(1, 10); }),
            "f:2: x: must be a whole number from 1 to 10, without quotes");
  EXPECT_EQ(refusal_of([] { value_of("'1'").number(0, 1); }),
            "f:2: x: must be a number from 0 to 1, without quotes");
  EXPECT_EQ(refusal_of([] { value_of("{}").table({"id"}).required("id"); }), R"(f:2: x: "id" is missing)");
  EXPECT_THAT(refusal_of([] { value_of("= 1"); }), StartsWith("f:2: "));
}

TEST(Toml, FilesThatTripTheLibraryGetAnOrdinaryError) {
  std::string endless_key;
  for (int part = 0; part < 300'000; ++part) endless_key += "a.";
  for (const std::string& text :
       {endless_key + "a = 1", std::string("[="), std::string("é = 1"), std::string("x = [}")}) {
    EXPECT_THAT(refusal_of([&] { parse_toml(text, "f"); }), StartsWith("f:1: "));
  }
}

std::string repeated(std::size_t times, const std::string& pattern) {
  std::string text;
  for (std::size_t i = 0; i < times; ++i) text += fmt::format(fmt::runtime(pattern), i);
  return text;
}

TEST(Toml, NoSpellingHidesEndlessTables) {
  const std::string deep_key = repeated(400, "a.") + "a";
  for (const std::string& text :
       {repeated(300'000, R"(",".)") + "a = 1", repeated(300'000, "'#' . ") + "a = 1",
        "[" + repeated(300'000, R"("]\"=".)") + "a]",
        "x = '''a''''  # \"\n" + repeated(300'000, "a.") + "a = 1",
        "x = " + repeated(120, "[\n{{ " + deep_key + " = "), repeated(100'000, "t{0}.a = 1\nt{0}.b = 1\n"),
        repeated(100'000, "[[t{0}]]\n[[t{0}]]\n")}) {
    EXPECT_THAT(refusal_of([&] { parse_toml(text, "f"); }),
                testing::HasSubstr("more than 500 different tables"));
  }
}

TEST(Toml, DotsInValuesAndCommentsAndRepeatedHeadersAreNotLimited) {
  const std::string dots(1000, '.');
  const std::string text = fmt::format("# {0} =\na = '{0}='\nb = '''\n{0}='''\nc = [\n{1}]\n{2}", dots,
                                       repeated(1000, "[{}.5],\n"), repeated(1000, "[[d]]\nat = {}.5\n"));
  EXPECT_EQ(parse_toml(text, "f").table({"a", "b", "c", "d"}).required("d").array().size(), 1000);
}

TEST(Toml, EachOfManyTablesMayRepeatTheSameDottedKeys) {
  const std::string routers =
      repeated(65'535, "[[a]]\nb.c = {0}\n  b.d={0}\n[a.e]\n[[a.f]]\n[[a.f]]\n[[g]]\n");
  const std::string inline_routers = "h = [" + repeated(65'535, "{{ b.c = {0}, b.d = {0} }},") + "]\n";
  const TomlTable top = parse_toml(inline_routers + routers, "f").table({"a", "g", "h"});
  for (const char* key : {"a", "h"})
    EXPECT_EQ(top.required(key).array().back().member("b")->member("d")->integer(0, 65'535), 65'534);
  EXPECT_EQ(top.required("a").array().back().member("f")->array().size(), 2);
}

TEST(Toml, AChoiceMapsAWordToItsValue) {
  const std::vector<std::pair<std::string_view, int>> disks{{"kept", 1}, {"empty", 2}};
  EXPECT_EQ(value_of("'empty'").choice(disks), 2);
  EXPECT_EQ(refusal_of([&] { value_of("'emtpy'").choice(disks); }),
            R"(f:2: x: unknown value "emtpy"; did you mean "empty"?)");
}

TEST(Toml, AnyTextSurvivesBeingWrittenAsAString) {
  for (const std::string text : {"", "a\"b\\c", "two\nlines\t\x1b[31m", "東京 'x'", "\"\ninjected = 1"}) {
    EXPECT_EQ(value_of(toml_string(text)).string(), text);
  }
}

}  // namespace
}  // namespace plantain
