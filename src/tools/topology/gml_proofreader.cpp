#include "tools/topology/gml_proofreader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/input/input_error.hpp"
#include "tools/topology/drawn_map.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMaxDepth = 100;
constexpr std::array<std::string_view, 9> kAttributes{"id",     "label", "Latitude", "Longitude",   "source",
                                                      "target", "cost",  "weight",   "LinkSpeedRaw"};

// Its words are views into the text.
class Proofreader {
 public:
  Proofreader(std::string_view text, Notices& notices) : text_(text), result_(text), notices_(notices) {}

  std::string run() {
    std::string_view before;
    for (std::size_t at = 0, end = 0; (at = text_.find_first_not_of(" \t\r\n", end)) != text_.npos;) {
      end = end_of_word(at);
      const std::string_view word = text_.substr(at, end - at);
      if (word.starts_with('#')) continue;
      const std::string_view key = std::exchange(before, word);
      if (word == "[") {
        open(key.empty() ? word : key);
      } else if (word == "]") {
        close();
      } else if (open_.size() == 1 && lower_case(key) == "directed") {
        require_undirected(word);
      } else if (open_.size() == 2 && !word.starts_with('"')) {
        open_.back().words.push_back(word);
      }
    }
    return std::move(result_);
  }

 private:
  struct List {
    std::string_view key;
    std::vector<std::string_view> words;
  };

  std::size_t end_of_word(std::size_t at) const {
    if (text_[at] == '[' || text_[at] == ']') return at + 1;
    if (text_[at] != '"' && text_[at] != '#') return text_.find_first_of(" \t\r\n[]\"#", at);
    return std::min(text_.find(text_[at] == '"' ? '"' : '\n', at + 1), text_.size()) + 1;
  }

  std::size_t place_of(std::string_view word) const { return word.data() - text_.data(); }
  [[noreturn]] void fail(std::string_view word, const std::string& cause) const {
    fail_at(text_, place_of(word), cause);
  }
  void respell(std::string_view word, std::string_view usual) {
    result_.replace(place_of(word), word.size(), usual);
  }

  void open(std::string_view key) {
    if (open_.size() == kMaxDepth) fail(key, fmt::format("nested more than {} deep", kMaxDepth));
    const std::string name = lower_case(key);
    if (name == "graph") {
      if (std::exchange(has_graph_, true) || !open_.empty())
        fail(key, "a file holds one graph, and nothing holds that");
      respell(key, name);
    } else if (name == "node" || name == "edge") {
      if (open_.size() != 1 || lower_case(open_.front().key) != "graph")
        fail(key,
             fmt::format("this {} is not directly inside the graph; check the brackets before it", name));
      respell(key, name);
    }
    open_.push_back({key});
  }

  void close() {
    if (open_.empty()) return;
    const List list = std::move(open_.back());
    open_.pop_back();
    if (list.words.empty()) return;
    const auto has = [&](std::string_view name) {
      return std::ranges::any_of(list.words, [&](std::string_view word) { return lower_case(word) == name; });
    };
    if (lower_case(list.key) != "edge" && lower_case(list.key) != "node" && has("source") && has("target"))
      fail(list.key, in_quotes(list.key) + R"( has a source and a target; write "edge")");
    for (const std::string_view name : kAttributes) choose_spelling(list, name);
  }

  // The usual one wins, or else the last.
  void choose_spelling(const List& list, std::string_view usual) {
    std::vector<std::string_view> given;
    for (const std::string_view word : list.words) {
      if (word.size() != usual.size() || lower_case(word) != lower_case(usual)) continue;
      if (std::ranges::find(given, word) != given.end()) fail(word, in_quotes(word) + " is given twice");
      given.push_back(word);
    }
    if (given.empty()) return;
    const auto exact = std::ranges::find(given, usual);
    const std::string_view read = exact != given.end() ? *exact : given.back();
    respell(read, usual);
    for (const std::string_view word : given) {
      if (word != read) notice_other_spelling(text_, place_of(word), word, read, notices_);
    }
  }

  void require_undirected(std::string_view value) const {
    const std::string word = lower_case(value);
    if (word != "0" && word != R"("0")" && word != R"("false")") fail(value, std::string(kDirectedMap));
  }

  std::string_view text_;
  std::string result_;
  Notices& notices_;
  std::vector<List> open_;
  bool has_graph_ = false;
};

}  // namespace

std::string proofread_gml(std::string_view text, Notices& notices) {
  return Proofreader(text, notices).run();
}

}  // namespace plantain
