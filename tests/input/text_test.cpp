#include <gmock/gmock.h>

#include "common/input/text_file.hpp"
#include "common/input/text_table.hpp"
#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

using testing::HasSubstr;

TEST(TextFile, TheByteOrderMarkIsDropped) {
  const ScratchFolder folder;
  EXPECT_EQ(read_text_file(folder.write("f", "\xEF\xBB\xBFtext"), 100), "text");
}

TEST(TextFile, WhatCannotBeReadIsRefusedWithTheCause) {
  const ScratchFolder folder;
  const auto refusal = [](const std::filesystem::path& file) {
    return refusal_of([&] { read_text_file(file, kMebibyte); });
  };
  EXPECT_THAT(refusal(folder.write("f", "\xFF\xFEx")), HasSubstr("UTF-16"));
  EXPECT_THAT(refusal(folder.path() / "absent"), HasSubstr("absent: cannot open: No such file"));
  EXPECT_THAT(refusal(folder.path()), HasSubstr("Is a directory"));
  EXPECT_THAT(refusal("/dev/zero"), HasSubstr("larger than the limit of 1 MiB"));
}

TEST(TextTable, AlignsByDisplayWidthAndSetsNumbersRight) {
  TextTable table({"router", "cost"});
  table.add_row({"東京", "5"});
  table.add_row({"Zürich-1", "120"});
  EXPECT_EQ(table.to_string(),
            "router    cost\n"
            "東京         5\n"
            "Zürich-1   120\n");
}

TEST(TextTable, CellsCannotDriveTheTerminal) {
  TextTable table;
  table.add_row({"a\x1b[2J\n\"b\" {}\xff"});
  EXPECT_EQ(table.to_string(), "a\\x1b[2J\\n\"b\" {}\\xff\n");
}

}  // namespace
}  // namespace plantain
