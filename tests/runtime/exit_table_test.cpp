#include "runtime/fib/exit_table.hpp"

#include <gtest/gtest.h>

#include <random>

namespace plantain {
namespace {

TEST(ExitTable, AgreesWithAPlainMapUnderRandomChanges) {
  std::mt19937 random(1);
  const auto draw_prefix = [&] {
    IpAddress address{random() % 2 == 0 ? IpFamily::kV4 : IpFamily::kV6};
    for (const int byte : {0, 1, 2, 3}) address.bytes[byte] = random() % 3 * 127;
    const std::uint8_t length = random() % 33;
    return IpPrefix{address.masked(length), length};
  };
  ExitEditor editor;
  std::map<IpPrefix, Exits> plain;
  for (int round = 0; round < 4000; ++round) {
    ExitEditor::Change change{draw_prefix()};
    if (const unsigned kind = random() % 8; kind > 1)
      change.exits = {Exit{Exit::Kind::kOwn, kind == 2 ? draw_prefix() : IpPrefix{}}};
    editor.apply({&change, 1});
    change.exits.empty() ? void(plain.erase(change.prefix)) : void(plain[change.prefix] = change.exits);
    const IpPrefix asked = draw_prefix();
    Exits longest;
    for (const auto& [prefix, exits] : plain) {
      if (prefix.contains(asked.address)) longest = exits;
    }
    const Exits* found = editor.table().find(asked.address).exits;
    ASSERT_EQ(found != nullptr ? *found : Exits{}, longest);
    ASSERT_EQ(editor.table().size(), plain.size());
  }
}

}  // namespace
}  // namespace plantain
