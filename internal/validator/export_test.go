package validator

const FruitlessTries = fruitlessTries
