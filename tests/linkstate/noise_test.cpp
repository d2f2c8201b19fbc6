// The vector is the one for this protocol in cacophony's vectors/cacophony.txt, which is in the public
// domain.
#include "core/wire/noise.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <algorithm>

namespace plantain::noise {
namespace {

Bytes unhex(std::string_view text) {
  Bytes bytes(text.size() / 2);
  sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, nullptr, nullptr);
  return bytes;
}

Secret secret(std::string_view text) {
  Secret result;
  std::ranges::copy(unhex(text), result.begin());
  return result;
}

struct Noise : testing::Test {
  struct Message {
    Bytes payload;
    Bytes ciphertext;
  };

  Initiator initiator() const { return {prologue, psk, initiators_key, messages[0].payload}; }

  Bytes prologue = unhex("4a6f686e2047616c74");
  Secret psk = secret("54686973206973206d7920417573747269616e20706572737065637469766521");
  Secret initiators_key = secret("893e28b9dc6ca8d611ab664754b8ceb7bac5117349a4439a6b0569da977c464a");
  Secret responders_key = secret("bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b");
  Secret handshake_hash = secret("f4d03dc34495c95729ea6de9e1b59004b59733102488b3e24bc441e0be208eaf");
  std::vector<Message> messages{
      {unhex("4c756477696720766f6e204d69736573"),
       unhex("ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944"
             "79b962b8aff8485742ac32f905ba45369e2465fb59e138a93d67a0d1266b6a54")},
      {unhex("4d757272617920526f746862617264"),
       unhex("95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f144808843"
             "d6062704d5a9c422a8e834423f8c1feada7e8d0d910a1a2cd030fb584221e3")},
      {unhex("462e20412e20486179656b"), unhex("e632c3763d7669067383433197a3baddf146e9e70ad4b4e9e59e0f")},
      {unhex("4361726c204d656e676572"), unhex("64c6bee32ea91c8474bb4c21d7a700109ad45af77b29764ba5eb1e")},
      {unhex("4a65616e2d426170746973746520536179"),
       unhex("e2fa0bed0603b62d3ccac2ecabbf3fe33f3e86514909b323361626266cb2471c"
             "c8")},
      {unhex("457567656e2042f6686d20766f6e2042617765726b"),
       unhex("0c01dc9cec1fe4ddd692e8dd32188aa351088dc91183639a53b57aa4692b5ebd"
             "ef8b8ca111")}};
};

TEST_F(Noise, GivesThePublishedMessagesAndKeys) {
  Initiator first = initiator();
  EXPECT_EQ(first.message(), messages[0].ciphertext);
  const Response response =
      respond(prologue, psk, responders_key, first.message(), messages[1].payload).value();
  EXPECT_EQ(response.message, messages[1].ciphertext);
  EXPECT_EQ(response.outcome.payload, messages[0].payload);
  const Outcome finished = first.finish(response.message).value();
  EXPECT_EQ(finished.payload, messages[1].payload);

  for (const Outcome& outcome : {finished, response.outcome}) {
    EXPECT_TRUE(outcome.handshake_hash == handshake_hash);
    for (std::size_t index = 2; index < messages.size(); ++index) {
      const auto& [payload, expected] = messages[index];
      std::array<std::uint8_t, 12> nonce{};
      nonce[4] = index / 2 - 1;
      Bytes ciphertext(expected.size());
      const Secret& key = index % 2 == 0 ? outcome.from_initiator : outcome.from_responder;
      crypto_aead_chacha20poly1305_ietf_encrypt(ciphertext.data(), nullptr, payload.data(), payload.size(),
                                                nullptr, 0, nullptr, nonce.data(), key.data());
      EXPECT_EQ(ciphertext, expected) << index;
    }
  }
}

TEST_F(Noise, RefusesEveryChangedOrShortenedMessage) {
  const auto is_taken = [&](std::size_t index, ByteView message) {
    return index == 0 ? respond(prologue, psk, responders_key, message).has_value()
                      : initiator().finish(message).has_value();
  };
  for (const std::size_t index : {0, 1}) {
    const Bytes& genuine = messages[index].ciphertext;
    ASSERT_TRUE(is_taken(index, genuine));
    for (std::size_t at = 0; at < genuine.size(); ++at) {
      Bytes changed = genuine;
      changed[at] ^= 0x80;
      EXPECT_FALSE(is_taken(index, changed)) << at;
      EXPECT_FALSE(is_taken(index, ByteView(genuine).first(at))) << at;
    }
  }
}

TEST_F(Noise, RefusesAnotherKeyOrPrologue) {
  EXPECT_FALSE(respond(prologue, handshake_hash, responders_key, messages[0].ciphertext));
  EXPECT_FALSE(respond({}, psk, responders_key, messages[0].ciphertext));
}

TEST_F(Noise, RefusesAPublicKeyOfLowOrder) {
  SymmetricState state(prologue, psk);
  Bytes message(kKeySize);
  state.mix_ephemeral(message);
  state.encrypt_and_hash({}, message);
  EXPECT_FALSE(respond(prologue, psk, responders_key, message));
}

}  // namespace
}  // namespace plantain::noise
