#include "geo/islands.h"

#include <array>

namespace driftway {
namespace {

constexpr auto kIslands = std::to_array<Claim>({
    {{'A', 'E'}, {252, 529}},     // Das
    {{'A', 'U'}, {-99, 1441}},    // Mer
    {{'A', 'U'}, {-163, 1500}},   // Willis Island
    {{'B', 'R'}, {-39, -338}},    // Rocas
    {{'B', 'S'}, {224, -776}},    // Cay Lobos
    {{'B', 'S'}, {237, -804}},    // Cay Sal
    {{'C', 'K'}, {-180, -1632}},  // Palmerston
    {{'C', 'K'}, {-132, -1631}},  // Suwarrow
    {{'C', 'L'}, {-565, -687}},   // Diego Ramirez
    {{'C', 'O'}, {143, -804}},    // Serrana
    {{'C', 'O'}, {158, -798}},    // Serranilla
    {{'E', 'S'}, {359, -30}},     // Alboran
    {{'F', 'M'}, {76, 1552}},     // Oroluk
    {{'I', 'D'}, {-51, 1146}},    // Keramaian
    {{'I', 'D'}, {47, 1255}},     // Marore
    {{'I', 'D'}, {-56, 1144}},    // Masalembu
    {{'I', 'D'}, {-54, 1179}},    // Pammantauang
    {{'I', 'D'}, {1, 1072}},      // Pejantan
    {{'I', 'D'}, {-71, 1182}},    // Sapuka
    {{'I', 'R'}, {279, 502}},     // Farsi
    {{'J', 'M'}, {170, -778}},    // Pedro Cays
    {{'M', 'H'}, {98, 1609}},     // Ujelang
    {{'M', 'X'}, {202, -920}},    // Cayo Arcas
    {{'M', 'Y'}, {57, 989}},      // Perak
    {{'P', 'F'}, {-204, -1435}},  // Anuanuraro
    {{'P', 'F'}, {-199, -1449}},  // Hereheretue
    {{'P', 'F'}, {-179, -1481}},  // Mehetia
    {{'P', 'F'}, {-206, -1433}},  // Nukutepipi
    {{'P', 'F'}, {-148, -1388}},  // Pukapuka
    {{'P', 'G'}, {-47, 1554}},    // Carteret
    {{'P', 'G'}, {-15, 1451}},    // Hermit
    {{'P', 'G'}, {-12, 1443}},    // Ninigo
    {{'P', 'G'}, {-46, 1595}},    // Nukumanu
    {{'P', 'G'}, {-48, 1570}},    // Takuu
    {{'P', 'W'}, {43, 1323}},     // Merir
    {{'Q', 'A'}, {257, 524}},     // Halul
    {{'S', 'B'}, {-116, 1699}},   // Anuta
    {{'S', 'B'}, {-55, 1597}},    // Luaniua
    {{'S', 'B'}, {-51, 1594}},    // Pelau
    {{'S', 'C'}, {-101, 512}},    // Farquhar
    {{'S', 'C'}, {-62, 531}},     // Marie-Louise
    {{'S', 'C'}, {-92, 510}},     // Providence
    {{'T', 'V'}, {-108, 1795}},   // Niulakita
    {{'T', 'W'}, {264, 1205}},    // Dongyin
    {{'T', 'W'}, {207, 1167}},    // Pratas
    {{'T', 'W'}, {250, 1195}},    // Wuqiu
    {{'U', 'M'}, {284, -1783}},   // Kure
    {{'U', 'S'}, {246, -829}},    // Dry Tortugas
    {{'U', 'S'}, {239, -1663}},   // Tern
    {{'V', 'E'}, {124, -709}},    // Los Monjes
    {{'V', 'N'}, {201, 1077}},    // Bach Long Vi
    {{'V', 'N'}, {93, 1035}},     // Tho Chu
});

}  // namespace

std::span<const Claim> unmapped_islands() { return kIslands; }

}  // namespace driftway
