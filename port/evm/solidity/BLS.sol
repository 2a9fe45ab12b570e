// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// Checks BLS12-381 signatures in G1 under keys in G2, with the precompiles of EIP-2537. Points are uncompressed and padded as
/// those want them: 128 bytes for a signature, and 256 for a key.
library BLS {
    /// A point is not on its curve, or the chain lacks EIP-2537.
    error BadPoint();

    uint256 internal constant KEY_BYTES = 256;
    uint256 private constant SIGNATURE_BYTES = 128;

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING = address(0x0f);
    address private constant MAP_TO_G1 = address(0x10);

    /// The suite's name, followed by its length.
    bytes private constant SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_\x2b";
    uint256 private constant MODULUS_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant MODULUS_LOW = 0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    bytes private constant MINUS_GENERATOR =
        hex"00000000000000000000000000000000024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"0000000000000000000000000000000013e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"000000000000000000000000000000000d1b3cc2c7027888be51d9ef691d77bcb679afda66c73f17f9ee3837a55024f78c71363275a75d75d86bab79f74782aa"
        hex"0000000000000000000000000000000013fa4d4a0ad8b1ce186ed5061789213d993923066dddaf1040bc3ff59f825c78df74f2d75467e25e0f55f8a00fa030ed";

    /// The pairing also checks that the key and the signature are in their subgroups.
    function verify(bytes memory key, bytes32 digest, bytes calldata signature) internal view returns (bool) {
        if (signature.length != SIGNATURE_BYTES) return false;
        bytes memory pairs = bytes.concat(signature, MINUS_GENERATOR, hashToCurve(digest), key);
        return uint256(bytes32(precompile(PAIRING, pairs, 32))) == 1;
    }

    /// Adds two keys, which must be on the curve. All zeroes is the sum of no keys.
    function add(bytes memory a, bytes memory b) internal view returns (bytes memory) {
        return precompile(G2_ADD, bytes.concat(a, b), KEY_BYTES);
    }

    /// Returns the 96 bytes by which a ledger lists a key. No two points of the curve give the same.
    function compress(bytes calldata key) internal pure returns (bytes memory short) {
        short = bytes.concat(key[80:128], key[16:64]);
        // The sign is that of y's imaginary part, or of its real part if the other is zero.
        uint256 y = bytes32(key[192:]) | bytes32(key[224:]) == 0 ? 128 : 192;
        (uint256 high, uint256 low) = (uint256(bytes32(key[y:])), uint256(bytes32(key[y + 32:])));
        bool larger = high > MODULUS_HIGH >> 1 || high == MODULUS_HIGH >> 1 && low > (MODULUS_HIGH << 255 | MODULUS_LOW >> 1);
        short[0] |= larger ? bytes1(0xa0) : bytes1(0x80);
    }

    /// RFC 9380. The precompile clears each half's cofactor, which comes to the same as clearing that of their sum.
    function hashToCurve(bytes32 digest) private view returns (bytes memory) {
        bytes32 seed = sha256(abi.encodePacked(uint256(0), uint256(0), digest, uint16(128), uint8(0), SUITE));
        bytes32[5] memory drawn;
        for (uint8 n = 1; n < 5; n++) {
            drawn[n] = sha256(abi.encodePacked(seed ^ drawn[n - 1], n, SUITE));
        }
        return precompile(G1_ADD, bytes.concat(mapToCurve(drawn[1], drawn[2]), mapToCurve(drawn[3], drawn[4])), SIGNATURE_BYTES);
    }

    function mapToCurve(bytes32 high, bytes32 low) private view returns (bytes memory) {
        // Raising to the power of one reduces 64 bytes by the modulus.
        bytes memory power = abi.encodePacked(uint256(64), uint256(1), uint256(64), high, low, uint8(1), MODULUS_HIGH, MODULUS_LOW);
        return precompile(MAP_TO_G1, precompile(MODEXP, power, 64), SIGNATURE_BYTES);
    }

    /// A call to a precompile that the chain lacks succeeds and returns nothing, so the size is checked.
    function precompile(address which, bytes memory input, uint256 size) private view returns (bytes memory) {
        (bool done, bytes memory output) = which.staticcall(input);
        require(done && output.length == size, BadPoint());
        return output;
    }
}
