// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC721} from "@openzeppelin/contracts/token/ERC721/ERC721.sol";

// Tokens for tests and examples. Anyone may mint and burn them.

contract Coin is ERC20("Coin", "COIN") {
    function decimals() public view virtual override returns (uint8) {
        return 2;
    }

    function mint(address owner, uint256 amount) external {
        _mint(owner, amount);
    }

    function burn(address owner, uint256 amount) external {
        _burn(owner, amount);
    }
}

contract Deed is ERC721("Deed", "DEED") {
    function mint(address owner, uint256 id) external {
        _mint(owner, id);
    }

    function burn(uint256 id) external {
        _burn(id);
    }
}

/// A Deed that misbehaves as it is told.
contract MoodyDeed is Deed {
    enum Mood { None, Shut, BurnsGas, Forgets }

    Mood private mood;

    function feel(Mood mood_) external {
        mood = mood_;
    }

    function balanceOf(address owner) public view override returns (uint256) {
        require(mood != Mood.Shut, "paused");
        return super.balanceOf(owner);
    }

    function ownerOf(uint256 id) public view override returns (address) {
        while (mood == Mood.BurnsGas) {}
        require(mood == Mood.None, "paused");
        return super.ownerOf(id);
    }

    function transferFrom(address from, address to, uint256 id) public override {
        require(mood != Mood.Shut, "paused");
        if (mood == Mood.None) super.transferFrom(from, to, id);
    }
}

/// Misbehaves as it is told.
contract Unruly is Coin {
    enum Habit { None, Reverts, ReturnsFalse, ReturnsNothing, MovesNothing, TakesFee, AddsFee, BurnsGas, CallsBack, RevertsWith, Fine, Bars }

    Habit private habit;
    address private target;
    bytes private data;
    /// How many of its calls back succeeded.
    uint256 public entered;

    function behave(Habit habit_, address target_, bytes calldata data_) external {
        (habit, target, data) = (habit_, target_, data_);
    }

    function decimals() public view override returns (uint8) {
        return habit == Habit.Fine ? 18 : 2;
    }

    function transfer(address to, uint256 amount) public override returns (bool) {
        return answer(moves() && super.transfer(to, amount));
    }

    function transferFrom(address from, address to, uint256 amount) public override returns (bool) {
        return answer(moves() && super.transferFrom(from, to, amount));
    }

    function moves() private view returns (bool) {
        return habit != Habit.ReturnsFalse && habit != Habit.MovesNothing;
    }

    function answer(bool moved) private view returns (bool) {
        if (habit == Habit.ReturnsNothing) {
            assembly ("memory-safe") {
                return(0, 0)
            }
        }
        return moved || habit == Habit.MovesNothing;
    }

    function _update(address from, address to, uint256 amount) internal override {
        require(habit != Habit.Reverts, "paused");
        require(habit != Habit.Bars || to != target, "barred");
        while (habit == Habit.BurnsGas) entered++;
        if (habit == Habit.RevertsWith) {
            bytes memory why = data;
            assembly ("memory-safe") {
                revert(add(why, 32), mload(why))
            }
        }
        super._update(from, to, amount);
        if (habit == Habit.TakesFee) super._update(to, address(0), 1);
        if (habit == Habit.AddsFee) super._update(from, address(0), 1);
        if (habit == Habit.CallsBack) {
            (bool done,) = target.call(data);
            if (done) entered++;
        }
    }
}

/// Stands for any token, as a proxy does, and can have one of its functions fail.
contract Gagged {
    address private immutable token;

    constructor(address token_) {
        token = token_;
    }

    /// The function then reverts with a sentence, or with none runs out of gas. The slots lie beyond the token's own.
    function gag(bytes4 selector, string calldata sentence) external {
        (gagged().selector, gagged().sentence) = (selector, sentence);
    }

    fallback(bytes calldata input) external returns (bytes memory) {
        if (msg.sig == gagged().selector) {
            while (bytes(gagged().sentence).length == 0) {}
            revert(gagged().sentence);
        }
        (bool done, bytes memory output) = token.delegatecall(input);
        if (done) return output;
        assembly ("memory-safe") {
            revert(add(output, 32), mload(output))
        }
    }

    struct Gag {
        bytes4 selector;
        string sentence;
    }

    function gagged() private pure returns (Gag storage found) {
        assembly ("memory-safe") {
            found.slot := 1000
        }
    }
}
