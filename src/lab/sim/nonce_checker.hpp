// A nonce used twice under one key would give the key's authentication away. This notices, across
// all routers and all their restarts.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "core/forward/forwarder.hpp"
#include "core/wire/datagram.hpp"

namespace plantain::sim {

class NonceChecker {
 public:
  // What was sent under one key and of one kind.
  struct Uses {
    std::uint64_t highest = 0;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> recent;  // Data's counters and texts, by counter.
  };
  using Counters =
      std::map<std::pair<DatagramKind, bool>, Uses>;  // Encrypted repairs have nonces of their own.

  Counters& counters_of(const SessionKey& key) {
    const std::lock_guard lock(mutex_);
    return counters_[key];
  }
  // Counters only ever rise, but for a repair, which must have the text that it had before. `text` is a hash.
  void use(Counters& counters, const DatagramHeader& header, std::uint64_t text = 0);

  std::uint64_t checked() const { return checked_; }
  std::uint64_t repeats() const { return repeats_; }

 private:
  std::map<SessionKey, Counters> counters_;
  std::mutex mutex_;
  std::atomic<std::uint64_t> checked_ = 0;
  std::atomic<std::uint64_t> repeats_ = 0;
};

// One process's part. Control datagrams leave before their session is published, so they wait here for it.
class SenderNonces {
 public:
  explicit SenderNonces(NonceChecker& watch) : watch_(watch) {}

  void sent_data(const LinkSession& session, ByteView datagram);
  void sent_control(PortNumber port, ByteView datagram);
  void check_control(const PortTable& ports);

 private:
  struct KnownKey {
    std::uint32_t to_session = 0;
    NumberedKey key;
    NonceChecker::Counters* counters = nullptr;
  };

  KnownKey& last_key(PortNumber port);
  KnownKey& learn(const LinkSession& session);

  NonceChecker& watch_;
  std::vector<KnownKey> last_keys_;  // By port.
  std::map<std::pair<PortNumber, KeyId>, NonceChecker::Counters*> ciphers_;
  std::vector<std::pair<PortNumber, DatagramHeader>> unchecked_;
};

}  // namespace plantain::sim
