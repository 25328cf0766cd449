#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "base/error.h"
#include "files/claim_csv.h"
#include "files/content.h"
#include "files/csv_reader.h"
#include "files/csv_records.h"
#include "files/csv_writer.h"
#include "files/finding_csv.h"

namespace driftway {
namespace csv_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Rows = std::vector<std::pair<std::string, Claim>>;

Rows read(std::string_view content) {
  Rows rows;
  parse_csv(content, "roster.csv", {{"id", "country", "lat", "lon"}}, [&](CsvRow& row) {
    const double latitude = row.number("lat");
    const double longitude = row.number("lon");
    const Claim claim = make_claim(row.text("country"), latitude, longitude);
    rows.emplace_back(row.text("id"), claim);
  });
  return rows;
}

std::string complaint(std::string_view content) {
  try {
    read(content);
  } catch (const Error& error) {
    return error.what();
  }
  return "none";
}

std::string complaint_about_row(std::string_view row) {
  return complaint(fmt::format("id,country,lat,lon\n{}\n", row));
}

TEST(CsvReader, ReadsFilesAsPeopleSaveThem) {
  const Rows expected{{"w", {{'N', 'A'}, {-226, 171}}}, {"007", {{'I', 'S'}, {641, -219}}}};
  for (const std::string_view content : {
           "id,country,lat,lon\nw,NA,-22.56,17.08\n007,IS,64.14,-21.9\n",
           "\xef\xbb\xbfid,country,lat,lon\r\nw,NA,-22.56,17.08\r\n007,IS,64.14,-21.9",
           "id,country,lat,lon\rw,NA,-22.56,17.08\r007,IS,64.14,-21.9\r",
           "id;country;lat;lon\nw;NA;-22,56;17,08\n007;IS;64,14;-21,9\n",
           "id;country;lat;lon\nw;NA;−22,56;17,08\n007;IS;64,14;−21,9\n",
           "id\tcountry\tlat\tlon\nw\tNA\t-22.56\t+17.08\n007\tIS\t6.414e1\t-21.9\n",
           "LON, Note ,Lat,\"Country\", ID\n17.08,\"a, \"\"b\"\"\nc\",-22.56,na, w \n-21.9,,64.14,is,\"007\",,\n",
           "Our \"relays\", by id\n\n,,,\nid,country,lat,lon\n\nw,NA,-22.56,17.08\n,,,\n  \n007,IS,64.14,-21.9\n\n",
           "id\u00a0,country,lat,lon\nw\u00a0,\u200bNA,\u200e-22.56,17.08\n\"\u00a0 007 \u202f\",IS,64.14,-21.9\n",
           "\ufeffid,country,lat,lon\nw,NA,-22.56,17.08\n\ufeffid,country,lat,lon\n007,IS,64.14,-21.9\n",
       }) {
    EXPECT_EQ(read(content), expected) << content;
  }
}

TEST(CsvReader, NamesTheLineAndTheCause) {
  EXPECT_THAT(complaint(""), HasSubstr("roster.csv: found no header"));
  EXPECT_THAT(complaint("title\nid,country,latitude,lon\n"), HasSubstr("line 2: the header has no column named lat;"));
  EXPECT_THAT(complaint("id,country,lat,lon,LAT\n"), HasSubstr("line 1: two columns are named lat"));
  EXPECT_THAT(complaint(std::string_view("\xff\xfei\0d\0", 6)), HasSubstr("not UTF-8"));
  EXPECT_THAT(complaint("t\r\nid,country,lat,lon\r\n\"a\r\nb\",DE,50,8\r\n\r\nc,DE,,8\r\n"),
              HasSubstr("line 6: lat is empty"));
  EXPECT_THAT(complaint("id;country;lat;lon\na;DE;50,1;8,7\nb;DE;50.100;8\n"), HasSubstr("line 3: lat is \"50.100\""));
  EXPECT_THAT(complaint_about_row("a,DE,50,1,8,7"), HasSubstr("line 2: the row has 6 cells"));
  EXPECT_THAT(complaint_about_row("\"a,DE,50,8\nb,DE,50,8"), HasSubstr("line 2: a quotation mark is never closed"));
  EXPECT_THAT(complaint_about_row("a\"b,DE,50,8"), HasSubstr("line 2: a quotation mark is out of place"));
  EXPECT_THAT(complaint_about_row("a,UK,51.5,-0.1"), HasSubstr("the United Kingdom is GB"));
  EXPECT_THAT(complaint_about_row("a,US,-122.3,47.6"), HasSubstr("may be swapped"));
  EXPECT_THAT(complaint_about_row("a,US,47.6,237.7"), HasSubstr("lon is 237.7"));
  EXPECT_THAT(complaint_about_row("a,\x1b[2J,50,8"), HasSubstr("\"\\x1b[2J\""));
  for (const std::string_view number : {"nan", "inf", "1e999", "0x10", "5 0", "+-5", "50N"}) {
    EXPECT_THAT(complaint_about_row(fmt::format("a,DE,{},8", number)), HasSubstr("not a plain finite number"));
  }
}

TEST(CsvReader, NeverTakesDataForATitle) {
  EXPECT_THAT(complaint("Relays\nA,DE,50,8\nid,country,lat,lon\nx,DE,50,8\n"),
              HasSubstr("line 2: this looks like data, but is above the header; move line 3 to the top"));
  EXPECT_THAT(complaint("A;DE;50,1;8,7;\nid;country;lat;lon;note\nx;DE;50;8\n"), HasSubstr("line 1: this looks like"));
  EXPECT_NO_THROW(parse_csv("sep=;\nid;why\nx;spam\n", "bans.csv", {{"id"}}, [](CsvRow& /*row*/) {}));
  EXPECT_EQ(read("Who,,Where,\nid,country,lat,lon\nx,DE,50,8\n").size(), 1);
  EXPECT_THAT(complaint("# id,country,lat,lon\n"), HasSubstr("and has \"# id, country, lat, lon\""));
}

TEST(CsvReader, NeverTakesAThousandForOne) {
  const auto times = [](std::string_view content) {
    std::vector<double> all;
    parse_csv(content, "t.csv", {{"id", "ms"}}, [&](CsvRow& row) { all.push_back(row.number("ms")); });
    return all;
  };
  for (const std::string_view content : {"id;ms\na;35\nb;1.100\nc;9\n", "id\tms\na\t35\nb\t1,100\nc\t9\n"}) {
    EXPECT_THAT([&] { times(content); }, testing::ThrowsMessage<Error>(testing::AllOf(HasSubstr("t.csv, line 3: ms is"),
                                                                                      HasSubstr("thousands"))));
  }
  EXPECT_THAT(times("id,ms\na,35\nb,1.100\n"), ElementsAre(35, 1.1));
  EXPECT_THAT(times("id;ms\na;35,000\nb;1,100\n"), ElementsAre(35, 1.1));
  EXPECT_THAT(times("id;ms\na;35\nb;1,1000\n"), ElementsAre(35, 1.1));
  EXPECT_THAT(times("id;ms\na;35\nb;1,100\nc;0,250\n"), ElementsAre(35, 1.1, 0.25));
}

TEST(BinaryFault, SaysWhatTheFileIsInstead) {
  const Invalid cause("cut short");
  EXPECT_EQ(binary_fault("", cause), "it is empty");
  EXPECT_THAT(binary_fault("<html>404</html>\r\n", cause), HasSubstr("it is text"));
  EXPECT_THAT(binary_fault("\x1f\x8b\x08", cause), HasSubstr("compressed"));
  for (const char* packed : {"\3757zXZ\x01", "\x28\xb5\x2f\xfd\x04"}) {
    EXPECT_THAT(binary_fault(packed, cause), HasSubstr("compressed"));
  }
  for (const char* redirected : {"\xff\xfe\x02", "HTTP/1.1 200 OK\r\n\r\n\x02"}) {
    EXPECT_THAT(binary_fault(redirected, cause), HasSubstr("it is text"));
  }
  EXPECT_EQ(binary_fault("\x02\x03net", cause), "cut short");
}

// A quoted empty cell at the end of a line changes no record, but sends it through libcsv.
TEST(CsvRecords, SplitsPlainLinesAsLibcsvDoes) {
  const auto records_of = [](const std::string& content, char separator) {
    std::vector<std::pair<std::size_t, std::vector<std::string>>> all;
    for (CsvRecords records(content, separator); records.next();) {
      all.push_back({records.line(), {records.cells().begin(), records.cells().end()}});
    }
    return all;
  };
  EXPECT_TRUE(rc::check([&] {
    const char separator = *rc::gen::element(',', ';', '\t');
    const auto ending = *rc::gen::element<std::string>("\n", "\r\n", "\r");
    const auto lines = *rc::gen::container<std::vector<std::string>>(
        rc::gen::container<std::string>(rc::gen::elementOf(std::string("a,; \t\xc3"))));
    RC_ASSERT(records_of(fmt::to_string(fmt::join(lines, ending)), separator) ==
              records_of(fmt::to_string(fmt::join(lines, fmt::format("{}\"\"{}", separator, ending))), separator));
  }));
}

TEST(CsvReader, TakesAHeaderThatRepeatsAColumnForARowAndReadsOn) {
  std::vector<std::string> keys;
  parse_csv("id,key,note\na,1\nid,key,id\nb,2\n", "requests.csv", {{"id", "key"}},
            [&](CsvRow& row) { keys.emplace_back(row.text("key")); });
  EXPECT_THAT(keys, ElementsAre("1", "key", "2"));
}

TEST(CsvReader, ReadsEachOfSeveralJoinedFilesByItsOwnHeader) {
  const Rows expected{{"a", {{'D', 'E'}, {501, 87}}}, {"b", {{'I', 'S'}, {641, -219}}}};
  const std::string narrow = "id,country,lat,lon\na,DE,50.1,8.7\n";
  const std::string wide = "\ufeffNote,Lon,Lat,Country,ID\nx,-21.9,64.1,IS,b\n";
  EXPECT_EQ(read(narrow + wide), expected);
  EXPECT_EQ(read(wide + narrow), (Rows{expected[1], expected[0]}));

  std::vector<std::string> ids;
  parse_csv("id,country\na,ID\ncountry,id\nID,b\n", "bans.csv", {{"id"}},
            [&](CsvRow& row) { ids.emplace_back(row.text("id")); });
  EXPECT_THAT(ids, ElementsAre("a", "b"));
  EXPECT_THROW(parse_claims_csv(narrow + "id,country,lat,lon,reason,score,margin\nb,IS,64,-22\n", "roster.csv", {"id"},
                                [](CsvRow&, const Claim&) {}),
               Error);
}

TEST(ClaimProblem, NamesTheLikelySlip) {
  EXPECT_FALSE(claim_problem(make_claim("SG", 1.29, 103.85)));
  EXPECT_THAT(*claim_problem(make_claim("DE", 8.68, 50.11)), HasSubstr("swapped"));
  EXPECT_THAT(*claim_problem(make_claim("DE", 0, 0)), HasSubstr("missing"));
  EXPECT_THAT(*claim_problem(make_claim("US", 40.7, 74)), HasSubstr("sign"));
  EXPECT_EQ(claim_problem(make_claim("IS", 50.11, -0.5)), "lat 50.1, lon -0.5 is not in Iceland (IS)");
}

TEST(CsvWriter, KeepsTextFromBecomingAFormula) {
  CsvWriter writer;
  writer.row({"=1+1", "@x", "+1", "-2+3", "-21.9", "a;=b", "say \"x\"", "é"});
  EXPECT_EQ(writer.take(), "'=1+1,'@x,'+1,'-2+3,-21.9,\"a;=b\",\"say \"\"x\"\"\",é\n");
}

TEST(CsvWriter, AnyTextIsReadBackAsItWas) {
  EXPECT_TRUE(rc::check([] {
    const auto text = *rc::gen::container<std::string>(rc::gen::elementOf(std::string("'=-1a\",; \t\r\n\xc3")));
    const std::string cut = text.substr(0, *rc::gen::inRange(0, 6));
    CsvWriter writer;
    writer.row({"text", "end"});
    writer.row({cut, "."});
    std::vector<std::string> cells;
    parse_csv(writer.take(), "", {{"text", "end"}},
              [&](CsvRow& row) { cells.emplace_back(row.optional_text("text")); });
    RC_ASSERT(cells == std::vector{cut});
  }));
}

TEST(FindingCells, RenderEveryField) {
  const Finding finding{Status::kVerified,        Reason::kSupported, 7,  Estimate{{-5, 87}, 120},
                        {{'D', 'E'}, {'L', 'U'}}, Epoch{3},           12, 500,
                        Basis::kOwnTown};
  EXPECT_THAT(finding_cells(finding), ElementsAre("verified", "supported", "0.07", "-0.5", "8.7", "120", "DE LU", "3",
                                                  "12", "500", "own-town"));
  EXPECT_THAT(finding_cells({}), ElementsAre("unverified", "offline", "0.00", "", "", "", "", "", "0", "", ""));
}

TEST(FindingCells, ShowNoPlaceForACircleThatSaysNothing) {
  const auto latitude = [](std::uint16_t radius_km) {
    return finding_cells({.estimate = Estimate{{390, -775}, radius_km}})[3];
  };
  EXPECT_EQ(latitude(3000), "39.0");
  EXPECT_EQ(latitude(3001), "");
}

}  // namespace
}  // namespace csv_test
}  // namespace driftway
