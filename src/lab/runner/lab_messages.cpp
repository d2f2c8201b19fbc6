#include "lab/runner/lab_messages.hpp"

#include <sodium.h>

#include <boost/asio/ip/tcp.hpp>

#include "lab/runner/interruption.hpp"

namespace plantain {

static_assert(LabSeal::kTagBytes == crypto_auth_BYTES);

LabSeal::LabSeal(const SharedKey& key, std::string_view run) {
  if (sodium_init() < 0) throw std::runtime_error("cannot start libsodium");
  crypto_generichash(key_.data(), key_.size(), reinterpret_cast<const std::uint8_t*>(run.data()), run.size(),
                     key.secret.data(), key.secret.size());
}

Bytes LabSeal::sealed(ByteView message, ByteView more) const {
  Bytes bytes(message.size() + more.size() + kTagBytes);
  std::uint8_t* tag = std::ranges::copy(more, std::ranges::copy(message, bytes.data()).out).out;
  crypto_auth(tag, bytes.data(), bytes.size() - kTagBytes, key_.data());
  return bytes;
}

std::optional<ByteView> LabSeal::opened(ByteView sealed) const {
  if (sealed.size() < kTagBytes) return std::nullopt;
  const ByteView message = sealed.first(sealed.size() - kTagBytes);
  if (crypto_auth_verify(sealed.last(kTagBytes).data(), message.data(), message.size(), key_.data()) != 0)
    return std::nullopt;
  return message;
}

std::optional<LabQuestion> LabSeal::read_question(std::string_view line) const {
  std::array<std::uint8_t, sizeof(LabQuestion) + kTagBytes> bytes{};
  std::size_t size = 0;
  if (sodium_hex2bin(bytes.data(), bytes.size(), line.data(), line.size(), "\n", &size, nullptr) != 0)
    return std::nullopt;
  return open<LabQuestion>(ByteView(bytes).first(size));
}

std::optional<LabSeal::Reply> LabSeal::ask(const Endpoint& host, LabQuestion question,
                                           Duration patience) const {
  randombytes_buf(&question.nonce, sizeof question.nonce);
  const Bytes request = sealed(bytes_of(question));
  std::string line(2 * request.size() + 1, '\0');
  sodium_bin2hex(line.data(), line.size(), request.data(), request.size());
  line.back() = '\n';

  namespace ip = boost::asio::ip;
  ip::tcp::iostream stream;
  stream.expires_after(patience);
  stream.connect(ip::tcp::endpoint(ip::make_address(to_string(host.address)), host.port));
  Reply reply{.asked = now()};
  stream << line << std::flush;
  stream.read(reinterpret_cast<char*>(&reply.answer), sizeof reply.answer);
  reply.answered = now();
  if (!stream || reply.answer.nonce != question.nonce || reply.answer.piece_bytes > LabAnswer::kLongestPiece)
    return std::nullopt;
  Bytes whole(sizeof reply.answer + reply.answer.piece_bytes + kTagBytes);
  store(whole.data(), reply.answer);
  const MutableByteView rest = MutableByteView(whole).subspan(sizeof reply.answer);
  if (!stream.read(reinterpret_cast<char*>(rest.data()), std::ssize(rest)) || !opened(whole))
    return std::nullopt;
  reply.piece.assign(rest.begin(), rest.end() - kTagBytes);
  return reply;
}

}  // namespace plantain
