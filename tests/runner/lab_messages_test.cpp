#include "lab/runner/lab_messages.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace plantain {
namespace {

TEST(LabSeal, OpensOnlyWholeMessagesOfItsOwnKeyAndRun) {
  const LabSeal seal({}, "run");
  Bytes sealed = seal.sealed(bytes_of(LabPulse{.host = 7}));
  EXPECT_EQ(seal.open<LabPulse>(sealed).value_or(LabPulse{}).host, 7);
  EXPECT_FALSE(seal.open<LabQuestion>(sealed));
  EXPECT_FALSE(LabSeal({}, "other").open<LabPulse>(sealed));
  EXPECT_FALSE(LabSeal({.secret = {1}}, "run").open<LabPulse>(sealed));
  for (std::size_t place = 0; place < sealed.size(); ++place) {
    EXPECT_FALSE(seal.opened(ByteView(sealed).first(place)));
    sealed[place] ^= 1U;
    EXPECT_FALSE(seal.open<LabPulse>(sealed));
    sealed[place] ^= 1U;
  }
}

TEST(LabSeal, ReadsNoQuestionThatWasCutShortLengthenedOrChanged) {
  const LabSeal seal({}, "run");
  const std::string line =
      fmt::format("{:02x}", fmt::join(seal.sealed(bytes_of(LabQuestion{.file = 2})), ""));
  EXPECT_EQ(seal.read_question(line + "\n").value_or(LabQuestion{}).file, 2);
  EXPECT_FALSE(seal.read_question(line + "00\n"));
  for (std::size_t place = 0; place < line.size(); ++place) {
    EXPECT_FALSE(seal.read_question(line.substr(0, place) + "\n"));
    for (const char other : {'\0', ' ', 'g', '\xff', line[place] == '0' ? '1' : '0'})
      EXPECT_FALSE(seal.read_question(std::string(line).replace(place, 1, 1, other)));
  }
}

}  // namespace
}  // namespace plantain
