// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// Calls ERC-20 and ERC-721 tokens. A question that a token does not answer reverts, so no verdict rests on silence. A token's own
/// reason for reverting is never passed on, so that it cannot pass for a refusal by the port.
library Tokens {
    function balanceOf(address token, address owner) internal view returns (uint256) {
        return answer(token, abi.encodeWithSignature("balanceOf(address)", owner));
    }

    /// Returns what an owner lets this contract take.
    function allowance(address token, address owner) internal view returns (uint256) {
        return answer(token, abi.encodeWithSignature("allowance(address,address)", owner, address(this)));
    }

    /// Returns zero if the token says that the id does not exist. ERC-721 has it revert then, as it may for any other reason, so
    /// only the error of ERC-6093 counts, and OpenZeppelin's two earlier sentences.
    function ownerOf(address token, uint256 id) internal view returns (address) {
        (bool answered, bytes memory said) = token.staticcall(abi.encodeWithSignature("ownerOf(uint256)", id));
        if (answered) return abi.decode(said, (address));
        bytes32 why = keccak256(said);
        require(
            why == keccak256(abi.encodeWithSignature("ERC721NonexistentToken(uint256)", id))
                || why == sentence("ERC721: invalid token ID") || why == sentence("ERC721: owner query for nonexistent token")
        );
        return address(0);
    }

    /// Reports whether the owner of an ERC-721 lets this contract take it.
    function approves(address token, address owner, uint256 id) internal view returns (bool) {
        return answer(token, abi.encodeWithSignature("isApprovedForAll(address,address)", owner, address(this))) != 0
            || answer(token, abi.encodeWithSignature("getApproved(uint256)", id)) == uint160(address(this));
    }

    function transfer(address token, address to, uint256 amount) internal returns (bool) {
        return tell(token, abi.encodeWithSignature("transfer(address,uint256)", to, amount));
    }

    function transferFrom(address token, address from, address to, uint256 value) internal returns (bool) {
        return tell(token, abi.encodeWithSignature("transferFrom(address,address,uint256)", from, to, value));
    }

    function answer(address token, bytes memory question) private view returns (uint256 word) {
        assembly ("memory-safe") {
            let answered := staticcall(gas(), token, add(question, 32), mload(question), 0, 32)
            if iszero(and(answered, gt(returndatasize(), 31))) { revert(0, 0) }
            word := mload(0)
        }
    }

    function sentence(string memory text) private pure returns (bytes32) {
        return keccak256(abi.encodeWithSignature("Error(string)", text));
    }

    /// Reports whether a call neither reverted nor returned false. Many tokens return nothing.
    function tell(address token, bytes memory input) private returns (bool done) {
        assembly ("memory-safe") {
            mstore(0, 1)
            done := call(gas(), token, 0, add(input, 32), mload(input), 0, 32)
            done := and(done, gt(mload(0), 0))
        }
    }
}
