// All that the labs of one run say to each other. None of it is a command or names a path. A message counts
// only with the tag of one who has the same key, scenario and list of hosts.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"
#include "core/wire/hello.hpp"

namespace plantain {

enum class LabStage : std::uint64_t { kAbsent, kPresent, kConverged, kFinished };

struct LabQuestion {
  std::uint64_t nonce = 0;
  std::uint64_t host = 0;  // That asks.
  LabStage stage{};
  std::uint64_t file = 0;  // From 1, among those that are gathered. 0 asks for none.
  std::uint64_t offset = 0;
};

struct LabAnswer {
  static constexpr std::uint64_t kNoVerdict = UINT64_MAX;
  static constexpr std::size_t kLongestPiece = std::size_t{256} * 1024;

  std::uint64_t nonce = 0;
  LabStage stage{};
  std::uint64_t are_all_here = 0;
  Duration until_zero = Duration::max();  // That, until time 0 is chosen.
  std::uint64_t verdict = kNoVerdict;
  std::uint64_t piece_bytes = 0;  // Of the file. They follow.
};

struct LabPulse {
  std::uint64_t host = 0;
  Duration life{};  // As in Contact.
  Duration sent{};
  Duration echo = Duration::min();  // The latest `sent` that its host has heard from the one that it is for.
};

class LabSeal {
 public:
  static constexpr std::size_t kTagBytes = 32;

  LabSeal(const SharedKey& key, std::string_view run);

  Bytes sealed(ByteView message, ByteView more = {}) const;
  // What comes before the tag, if that is right.
  std::optional<ByteView> opened(ByteView sealed) const;
  template <typename Message>
  std::optional<Message> open(ByteView sealed) const {
    if (sealed.size() != sizeof(Message) + kTagBytes || !opened(sealed)) return std::nullopt;
    return load<Message>(sealed.data());
  }

  // A question travels as one line.
  std::optional<LabQuestion> read_question(std::string_view line) const;

  struct Reply {
    LabAnswer answer;
    std::string piece;
    Instant asked;
    Instant answered;
  };
  // By TCP. None if no right answer comes within `patience`.
  std::optional<Reply> ask(const Endpoint& host, LabQuestion question, Duration patience) const;

 private:
  std::array<std::uint8_t, 32> key_{};
};

}  // namespace plantain
