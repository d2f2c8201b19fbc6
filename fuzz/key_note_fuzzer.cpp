// Two ends agree on keys, while someone who holds the session's key adds any notes to theirs.
#include <algorithm>

#include "core/linkstate/key_agreement.hpp"
#include "fuzzer.hpp"

namespace plantain {
namespace {

constexpr SharedKey kKey{KeyId{1}, {7}};
constexpr SessionEnd kFirst{RouterId{1}, PortNumber{1}, 11, kCapabilities, true};
constexpr SessionEnd kSecond{RouterId{2}, PortNumber{1}, 22, kCapabilities, true};
constexpr std::size_t kMostNotes = 16;

class Ends : LinkStateShell {
 public:
  void hear(const KeyNote& note) {
    for (KeyAgreement& end : ends_) end.hear(note, now_);
  }

  // Returns the notes that were sent.
  std::vector<Bytes> take_turns() {
    std::vector<Bytes> sent;
    for (const std::size_t index : {0, 1}) {
      now_ += 400ms;
      const std::optional<KeyNote> note = ends_.at(index).advance(2s, now_);
      const Ciphers ciphers = ends_.at(index).ciphers(now_);
      require(!ciphers.accepts_plain && (ciphers.sealing || ciphers.is_awaited),
              "no note brings back plain text");
      if (!note) continue;
      append_key_note(sent.emplace_back(), *note);
      require(decode_key_note(sent.back()) == note, "a note reads as it was written");
      ends_.at(1 - index).hear(*note, now_);
    }
    return sent;
  }

 private:
  void send(PortNumber /*port*/, Channel /*channel*/, ByteView /*datagram*/) override {}
  void fill_random(MutableByteView bytes) override { std::ranges::fill(bytes, ++draws_); }
  void reserve_sequence(Sequence /*limit*/) override {}
  void report(const LinkStateEvent& /*event*/) override {}
  void check_link(PortNumber /*port*/) override {}
  LinkStats link_stats(PortNumber /*port*/) const override { return {}; }

  Instant now_{1h};
  std::uint8_t draws_ = 0;
  std::array<KeyAgreement, 2> ends_{KeyAgreement(kFirst, kSecond, {kKey}, *this),
                                    KeyAgreement(kSecond, kFirst, {kKey}, *this)};
};

}  // namespace

std::vector<Bytes> seeds() {
  Ends ends;
  return {series_of(ends.take_turns()), series_of(ends.take_turns())};
}

bool decode(ByteView input) {
  Ends ends;
  std::size_t count = 0;
  for (const Bytes& body : messages_in(input)) {
    const std::optional<KeyNote> note = decode_key_note(body);
    if (!note || ++count > kMostNotes) continue;
    ends.hear(*note);
    ends.take_turns();
  }
  return count > 0;
}

}  // namespace plantain
